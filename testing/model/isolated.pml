/*
 * A SERIALIZABLE piece takes no snapshot, so locks must keep what it has read until its place in the log.
 * See journal/decisions/wider-pieces.md.
 *
 * The piece reads x and writes another table. Two others write x: a later piece of its own batch, which shares its locks,
 * and a transaction that commits through its proxy. Commits reach the log in any order. The writer of x may hand over, or crash.
 * Define a NO_... name to take one rule out.
 */
#define UPSETS 2
mtype = { none, sent, decided };

/* The catalog: the value of x, and the tenure under which it was last written. */
byte x, writtenUnder;

/* The writer of x. Only kept locks are handed over. */
byte tenure, term;
bool glanced, barred, kept, changing;
mtype piece = none;

active proctype reading() {
  byte read, under, began;
  /* Behind another's change it goes statement by statement. */
end:
  atomic {
    !changing -> read = x; under = tenure; began = term; glanced = true;
#ifndef NO_BARRING
    barred = true
#endif
  }
  atomic {
    if
    :: began != term -> glanced = false; barred = false; goto done
    :: else -> piece = sent
    fi;
#ifndef NO_HAND_OVER
    kept = true;
#endif
#ifdef NO_KEEPING
    glanced = false
#endif
  }
  atomic {
#ifndef NO_TRACE
    if
    :: x != read && writtenUnder != under -> goto rejected
    :: else
    fi;
#endif
    assert(x == read);
rejected:
    piece = decided
  }
  atomic { glanced = false; barred = false }
done:
}

active proctype laterInBatch() {
  byte under;
end:
  atomic { glanced && !barred && !changing && term == 0 -> changing = true; under = tenure }
  atomic { x++; writtenUnder = under; changing = false }
}

active proctype throughProxy() {
  byte under;
  atomic { !glanced && !changing -> changing = true; under = tenure }
  atomic { x++; writtenUnder = under; changing = false }
}

active proctype writer() {
end:
  do
  :: d_step { term < UPSETS -> term++; glanced = glanced && kept }
  :: d_step { term < UPSETS -> term++; tenure++; glanced = false }
  od
}
