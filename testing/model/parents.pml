/*
 * A foreign key's check is skipped if the transaction has locked the parent already (proxy.dispatch.staged.GrantedRows).
 * See journal/decisions/fewer-trips.md.
 *
 * One transaction takes any five steps: it locks, deletes or inserts the parent, inserts a child, sets a savepoint or goes back
 * to it. Another deletes the parent if it sees no child. The parent's writer may crash.
 * Define a NO_... name to take one rule out.
 */
#define STEPS 5

bool parent = true, child; /* as committed */
bool locked;               /* whether the writer keeps the parent for the first transaction */

typedef Work {
  bool holds;   /* it was granted the lock, so its commit names that */
  bool deleted; /* it has deleted the parent */
  bool added;   /* it has inserted a child */
  bool known;   /* it remembers that it found the parent under its lock */
}

inline copy(to, from) {
  to.holds = from.holds; to.deleted = from.deleted; to.added = from.added
}

inline lockParent() {
  skip;
  if
  :: parent && !now.deleted -> locked = locked || !now.holds; now.holds = true; now.known = true
  :: else
#ifdef NO_FINDING
    -> now.known = true
#endif
  fi
}

active proctype adder() {
  Work now, saved;
  byte steps;
  do
  :: atomic {
      steps < STEPS -> steps++;
      if
      :: lockParent()
      :: parent && !now.added -> /* DELETE */
        lockParent(); now.deleted = true;
#ifndef NO_FORGETTING_AT_WRITE
        now.known = false; saved.known = false
#endif
      :: now.deleted = false /* INSERT of the parent */
      :: if
         :: now.known
         :: else -> lockParent()
         fi;
         now.added = now.added || now.known
      :: copy(saved, now); saved.known = now.known
      :: copy(now, saved); locked = locked && now.holds;
#ifndef NO_FORGETTING_AT_SAVEPOINT
        now.known = saved.known
#endif
      fi
    }
  :: break
  od;
  atomic { /* a commit that has lost a lock is refused */
    if
    :: locked == now.holds -> parent = parent && !now.deleted; child = now.added
    :: else
    fi;
    locked = false;
    assert(parent || !child) /* no orphan */
  }
}

active proctype deleter() {
end:
  atomic { !locked && !child -> parent = false }
}

active proctype crash() {
  locked = false
}
