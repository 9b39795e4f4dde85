/*
 * SERIALIZABLE: the log checks a transaction's reads as it commits (proxy.dispatch.commit.ReadCheck).
 * See journal/decisions/serializable.md.
 *
 * Each of two transactions reads row 0 of a table at its snapshot: by key, by a condition, or by a write that it then undoes.
 * It may write a row too. Others write rows and flip the table, and the log forgets keys. A transaction that commits a write must
 * have read what it would have read at its place in the log. One that writes nothing must have read one state.
 * Define a NO_... name to take one rule out.
 */
#define VERSIONS 5
#define BIT(state, row) (((state) >> (row)) & 1)
#define NONE 2

byte rows[VERSIONS];  /* the table at each version: whether each of two rows meets the condition */
byte wrote[VERSIONS]; /* the row that each version wrote */
byte head, floor;     /* the log remembers the keys of the versions after the floor */

mtype = { KEY, RANGE, UNDONE };

inline append(row) {
  rows[head + 1] = (row == NONE -> rows[head] : rows[head] ^ (1 << row));
  head++; wrote[head] = row
}

/* A range has row 0 while that meets the condition, and never row 1. */
#ifdef NO_OLD_ROW
#define CHANGES_READ(v) (wrote[v] == row && (how != RANGE || BIT(rows[v], row)))
#elif defined NO_NEW_ROW
#define CHANGES_READ(v) (wrote[v] == row && (how != RANGE || BIT(rows[checked], row)))
#else
#define CHANGES_READ(v) (wrote[v] == row && BIT(rows[v], row) != BIT(rows[checked], row))
#endif

inline askEngine() { /* at a read point; others commit before the answer arrives */
  d_step {
    for (v : checked + 1 .. head) { refused = refused || (counts && CHANGES_READ(v)) }
    checked = head; v = 0
  }
#ifdef NO_CHECK_SINCE_ENGINE
  checked = head
#endif
}

active [2] proctype transaction() {
  mtype how;
  byte snapshot, checked, row, target, v;
  bool seen, counts = true, refused, rejected;
  atomic {
    snapshot = head; checked = head;
    if :: how = KEY :: how = RANGE :: how = UNDONE fi
  }
  atomic { /* a writer looks a key up among the newest rows */
    seen = BIT(rows[(how == UNDONE -> head : snapshot)], row);
#ifdef NO_UNDONE_READS
    counts = how != UNDONE;
#endif
    if :: target = 0 :: target = 1 :: target = NONE fi
  }
  if
  :: target == NONE ->
#ifndef NO_CHECK_OF_NEWER
    if :: how == UNDONE -> askEngine() :: else fi;
#endif
    assert(refused || seen == BIT(rows[snapshot], row))
  :: else ->
    do
    :: atomic { /* the log */
        rejected = false;
        for (v : checked + 1 .. head) {
#ifndef NO_KEYS
          rejected = rejected || (counts && how != RANGE && v > floor && wrote[v] == row);
#endif
#ifndef NO_HEAD
          rejected = rejected || how == RANGE;
#endif
#ifndef NO_FLOOR
          rejected = rejected || checked < floor;
#endif
        }
        v = 0;
        if
        :: !rejected -> assert(seen == BIT(rows[head], row)); append(target); break
        :: else
        fi
      }
#ifdef NO_ENGINE
      refused = true;
#else
      askEngine();
#endif
      if :: refused -> break :: else fi
    od
  fi;
  atomic { /* only a write to its own row refuses it: no flip does, and no forgetting */
    for (v : snapshot + 1 .. head) { refused = refused && wrote[v] != row }
    assert(!refused)
  }
}

active proctype others() {
  byte steps;
end:
  do
  :: atomic { steps < 2 -> steps++; if :: append(0) :: append(1) :: append(NONE) fi }
  :: atomic { floor < head -> floor++ }
  od
}
