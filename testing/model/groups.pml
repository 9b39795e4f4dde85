/*
 * Brief waiters pass a row as a group, and a piece among them asks its partner ahead. See journal/decisions/groups-at-a-row.md.
 *
 * There are three rows, which all take in this order: BUSY, SIDE and FAR. The last is at another writer. A piece changes BUSY and FAR.
 * Again and again, one lone write changes BUSY and SIDE, and another only BUSY.
 * One client changes BUSY, and another SIDE and FAR, statement by statement.
 * Every queue counts as long. Commits and failures are in pieces.pml, as the exchange with the partner is the same.
 * Define a NO_... name to take one rule out. With AHEAD, a violation shows that the piece does ask before it has the row.
 */
#define BUSY 0
#define SIDE 1
#define FAR 2
#define PIECE 1
#define LONE 2
#define CLIENT 3
#define RIVAL 4
#define SHORT 5
/* The owner of the piece's lock at the partner. No wait is listed under it. */
#ifdef NO_OWN_NAME
#define BATCH PIECE
#else
#define BATCH 6
#endif
#define BRIEF(id) (id == PIECE || id == LONE || id == SHORT)

byte holder[3], queue[3], length, waitsFor[7] = 9, groups, i, j;
bool inGroup[6];

inline leaveQueue(place) {
  for (j : place .. 1) { queue[j] = queue[j + 1] }
  queue[2] = 0; length--; j = 0
}

inline join(id) {
  if
  :: holder[BUSY] == 0 -> holder[BUSY] = id
  :: else -> queue[length] = id; length++; inGroup[id] = false; waitsFor[id] = BUSY
  fi
}

/* With two behind the new holder, gathering is one swap. */
inline passOn() {
  holder[BUSY] = queue[0];
  if
  :: length == 0
  :: else ->
    waitsFor[queue[0]] = 9; leaveQueue(0);
    if
#ifdef NO_CLOSED_GROUP
    :: BRIEF(holder[BUSY]) ->
#else
    :: BRIEF(holder[BUSY]) && !inGroup[holder[BUSY]] ->
#endif
      if
      :: queue[0] == CLIENT && length == 2 -> queue[0] = queue[1]; queue[1] = CLIENT; groups++; assert(groups == 1)
      :: else
      fi;
      inGroup[queue[0]] = BRIEF(queue[0]); inGroup[queue[1]] = BRIEF(queue[0]) && BRIEF(queue[1])
    :: else
    fi
  fi
}

inline take(id, row) {
  atomic { waitsFor[id] = row }
  atomic { holder[row] == 0 -> holder[row] = id; waitsFor[id] = 9 }
}

active proctype piece() {
  bool asked;
again:
  atomic { join(PIECE); asked = false }
  if
  :: holder[BUSY] == PIECE
  :: inGroup[PIECE] && holder[BUSY] != PIECE
#ifdef NO_CALL
  :: true
#endif
  fi;
  atomic {
    if
    :: holder[FAR] == 0 -> holder[FAR] = BATCH; asked = true;
      /* A client may keep its row for any time. */
      assert(holder[BUSY] != CLIENT);
#ifdef AHEAD
      assert(holder[BUSY] == PIECE)
#endif
    :: else
    fi
  }
  if
  :: holder[BUSY] == PIECE
#ifndef NO_GIVING_BACK
  :: true
#endif
  fi;
  atomic {
    holder[FAR] = (asked -> 0 : holder[FAR]);
    if
    :: holder[BUSY] == PIECE -> passOn()
    :: else -> i = (queue[0] == PIECE -> 0 : (queue[1] == PIECE -> 1 : 2)); leaveQueue(i); i = 0; waitsFor[PIECE] = 9
    fi
  }
  goto again
}

active proctype lone() {
  do
  :: atomic { join(LONE) }
    holder[BUSY] == LONE; take(LONE, SIDE);
    atomic { holder[SIDE] = 0; passOn() }
  od
}

active proctype shortLone() {
  do
  :: atomic { join(SHORT) }
    atomic { holder[BUSY] == SHORT -> passOn() }
  od
}

active proctype client() {
  atomic { join(CLIENT) }
  atomic { holder[BUSY] == CLIENT -> skip }
  atomic { passOn() }
}

active proctype rival() {
  take(RIVAL, SIDE); take(RIVAL, FAR);
  atomic { holder[SIDE] = 0; holder[FAR] = 0 }
}

#define BLOCKER(id) (waitsFor[id] == 9 -> 0 : holder[waitsFor[id]])

/* Every cycle would go through the rival. */
active proctype detector() {
end:
  atomic { BLOCKER(RIVAL) == PIECE && BLOCKER(PIECE) == LONE && BLOCKER(LONE) == RIVAL -> assert(false) }
}
