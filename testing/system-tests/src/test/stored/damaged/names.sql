-- Run by bb3bc28b on an empty cluster. It then wrote names.zip, a backup whose texts have bare names in strings.
CREATE SCHEMA own;
CREATE SCHEMA other;
CREATE SEQUENCE other.q START 500;
CREATE TABLE other.t (id int);
SET search_path = own;
CREATE SEQUENCE q;
CREATE TABLE t (id int);
CREATE TABLE lines (id bigint DEFAULT currval('q'));
CREATE TABLE tagged (source oid CHECK (source = 't'::regclass));
CREATE TABLE shown (id int);
CREATE VIEW v AS SELECT 'shown'::regclass::oid AS source;

ALTER ROLE admin PASSWORD 'not a secret';
