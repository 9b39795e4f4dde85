CREATE ROLE grants_owner;
CREATE ROLE grants_member IN ROLE grants_owner;
CREATE ROLE grants_reader;
CREATE ROLE grants_none;
CREATE TABLE pay (id int);
CREATE TABLE fees (id int);
CREATE SEQUENCE ids;
CREATE DATABASE grants_other;
ALTER TABLE pay OWNER TO grants_owner;
GRANT USAGE ON SCHEMA grants TO grants_owner, grants_reader;
-- A sequence gets those of the rights that it can have.
GRANT INSERT ON ids TO grants_reader;
GRANT INSERT, USAGE, SELECT ON ids TO grants_reader;
REVOKE DELETE, SELECT ON TABLE ids FROM grants_reader;
GRANT SELECT, DELETE ON pay, ids, fees TO grants_member;
GRANT INSERT, UPDATE ON SEQUENCE ids TO grants_reader;
GRANT UPDATE, USAGE ON ids, pay TO grants_reader;
GRANT CREATE ON ids TO grants_reader;
GRANT EXECUTE ON pay TO grants_reader;
GRANT SELECT, flying ON pay TO grants_reader;
GRANT RULE, SELECT ON pay TO grants_reader;
GRANT DELETE ON fees TO grants_reader;
GRANT DELETE ON ALL SEQUENCES IN SCHEMA public TO grants_reader;
GRANT SELECT ON nothing TO nobody;
GRANT TRIGGER ON pay TO GROUP grants_reader, GROUP grants_member;
GRANT SELECT PRIVILEGES ON pay TO grants_none;
GRANT SELECT ON pay TO grants_none CASCADE;
GRANT SELECT ON pay TO none;
GRANT SELECT ON pay TO "current_user";
ALTER TABLE pay OWNER TO "session_user";
CREATE ROLE grants_twice NOSUPERUSER SUPERUSER;
DROP ROLE current_user;
-- One who has a right, and does not own the object, is warned.
SET ROLE grants_reader;
BEGIN;
GRANT SELECT ON pay TO PUBLIC;
GRANT ALL ON pay, fees, ids TO grants_reader;
GRANT INSERT, USAGE ON ids TO grants_none;
GRANT USAGE ON SCHEMA grants TO grants_none;
REVOKE DELETE ON fees FROM grants_reader;
REVOKE USAGE ON SCHEMA grants FROM grants_owner;
GRANT CREATE ON DATABASE grants_other TO grants_reader;
REVOKE CONNECT ON DATABASE grants_other FROM PUBLIC;
\set ECHO none
GRANT CREATE ON DATABASE :"DBNAME" TO grants_reader;
\set ECHO queries
COMMIT;
GRANT USAGE ON pay TO grants_none;
-- Of several objects, those that it owns are changed.
SET ROLE grants_member;
GRANT INSERT ON pay, fees TO grants_none;
GRANT TRUNCATE ON ALL TABLES IN SCHEMA grants TO grants_none;
-- One who has no right is refused.
SET ROLE grants_owner;
GRANT UPDATE ON pay, fees TO grants_none;
GRANT INSERT ON ids TO grants_none;
GRANT USAGE ON ids TO grants_none;
SET ROLE grants_none;
GRANT SELECT ON ALL TABLES IN SCHEMA grants TO grants_none;
GRANT USAGE ON SCHEMA grants TO grants_none;
RESET ROLE;
SELECT has_database_privilege('grants_none', 'grants_other', 'CONNECT'), has_database_privilege('grants_reader', current_database(), 'CREATE');
REVOKE ALL ON DATABASE grants_other FROM PUBLIC;
SET ROLE grants_none;
GRANT CONNECT ON DATABASE grants_other TO grants_none;
RESET ROLE;
SELECT r, t, p FROM unnest(ARRAY['grants_member', 'grants_reader', 'grants_none']) r, unnest(ARRAY['pay', 'fees']) t,
  unnest(ARRAY['SELECT', 'INSERT', 'UPDATE', 'DELETE', 'TRUNCATE']) p WHERE has_table_privilege(r, t, p) ORDER BY 1, 2, 3;
SELECT r, p FROM unnest(ARRAY['grants_member', 'grants_reader', 'grants_none']) r, unnest(ARRAY['SELECT', 'USAGE', 'UPDATE']) p
  WHERE has_sequence_privilege(r, 'ids', p) ORDER BY 1, 2;
SELECT has_schema_privilege('grants_owner', 'grants', 'USAGE'), has_schema_privilege('grants_none', 'grants', 'USAGE');
DROP DATABASE grants_other;
DROP SCHEMA grants CASCADE;
DROP ROLE grants_owner, grants_member, grants_reader, grants_none;
