-- Run by c0b366e6 on an empty cluster. It then wrote stars.zip, a backup with stars over system views that have
-- since gained columns.
CREATE VIEW all_moves AS SELECT *, 7 AS last FROM turntable.moves;
CREATE VIEW all_migrations AS SELECT *, 7 AS last FROM turntable.migrations;
CREATE VIEW all_blockers AS SELECT *, 7 AS last FROM turntable.blockers;
CREATE VIEW all_evidence AS SELECT *, 7 AS last FROM turntable.evidence;
CREATE VIEW all_progress AS SELECT *, 7 AS last FROM turntable.progress;
CREATE VIEW all_needs_engine_a AS SELECT *, 7 AS last FROM turntable.needs_engine_a;
CREATE VIEW all_needs_summary AS SELECT *, 7 AS last FROM turntable.needs_summary;
