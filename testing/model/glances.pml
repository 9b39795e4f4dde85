/*
 * A piece takes no read point, so only locks keep what it reads current. See journal/bugs/transactions/piece-reads.md.
 *
 * The piece reads a row at its partner, and then locks and reads one at its leader. A transfer adds one to both rows.
 * At the partner it locks the row, or else only the table, in EXCLUSIVE mode. The partner may hand over, or crash.
 * Define a NO_... name to take one rule out.
 */
#define UPSETS 2
mtype = { nobody, piece, transfer };

/* The catalog: the value of both rows, and the tenure at the partner under which the transfer committed. */
byte committed, committedUnder;

/* The leader's row lock. */
mtype atLeader = nobody;

/* The partner: what it has heard of, and its locks. Only kept locks are handed over. */
byte head, tenure, term;
bool rowChanged, tableExclusive, glanced, tableShared, kept;

active proctype transferring() {
  byte under;
  atomic { atLeader == nobody -> atLeader = transfer }
  if
  :: atomic { !glanced -> rowChanged = true; under = tenure }
  :: atomic { !tableShared -> tableExclusive = true; under = tenure }
  fi;
  atomic { committed++; committedUnder = under }
  /* The writers hear of it one by one. */
  atLeader = nobody;
  atomic { head = committed; rowChanged = false; tableExclusive = false }
}

active proctype adding() {
  byte read, under, began;
  bool inDoubt;
  atomic {
    read = head; under = tenure; began = term;
#ifndef NO_GLANCE
    inDoubt = rowChanged; glanced = !inDoubt;
#endif
#ifndef NO_TABLE_LOCK
    inDoubt = inDoubt || tableExclusive; tableShared = !tableExclusive;
#endif
  }
  atomic {
    inDoubt = inDoubt || began != term;
#ifndef NO_KEEPING_READS
    kept = true
#endif
  }
  /* It never waits. If it cannot commit, it goes statement by statement. */
  atomic {
#ifndef NO_TRACE
    inDoubt = inDoubt || (committed > read && committedUnder != under);
#endif
    assert(inDoubt || atLeader != nobody || read == committed);
    glanced = false; tableShared = false
  }
}

active proctype partner() {
end:
  do
  :: d_step { term < UPSETS -> term++; head = committed; glanced = glanced && kept; tableShared = tableShared && kept }
  :: d_step {
      term < UPSETS -> term++; tenure++; head = committed;
      glanced = false; tableShared = false; rowChanged = false; tableExclusive = false
    }
  od
}
