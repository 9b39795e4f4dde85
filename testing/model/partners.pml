/*
 * A piece over two writers runs once, and the next need not wait for its outcome. See journal/decisions/guest-links.md.
 *
 * Each of two tables has one row and one writer. A piece adds one to its leader's row, and either adds one to its partner's row or
 * only reads it. The partner puts a guest link on its own chain, and gives its lock back at once. The leader then adds its own link,
 * and sends both as one commit. Either writer may lead either piece. A third client changes one row: by a lone write, which is a
 * link too, or statement by statement. Either table may flip, and either writer may crash. Commits reach the log in any order.
 * Define a NO_... name to take one rule out. With OVERLAP, a violation shows that a piece does commit on top of a pending one.
 */
#define PIECES 2
#define WORKS 3
#define LONE 2
#ifdef QUICK
#define UPSETS 1
#else
#define UPSETS 2
#endif
#define NOBODY 9

mtype = { none, committed, rejected };

/* The catalog. For each row: its version, the chain that wrote it last, and its version after the last write by another. */
byte epoch[2], value[2], version[2], lastChain[2], otherAt[2];
mtype outcome[WORKS] = none;

/* The writers. One goes on under its old epoch until it hands over. */
byte writerEpoch[2], chain[2] = 1, head[2] = NOBODY, firstKnownChain[2] = 1;
bool locked[2];

typedef Link { bool made, linked, changes; byte epoch, read, base, chain, follows };
Link link[WORKS * 2];
#define part(id, table) link[(id) * 2 + (table)]
bool sent[WORKS], failed;
#ifdef OVERLAP
bool overlapped;
#endif

#define over(id, table) (!part(id, table).linked || part(id, table).chain < firstKnownChain[table] || outcome[id] != none)
#define settled(table) (over(0, table) && over(1, table) && over(2, table))
#define outsiderAfter(table, own, base) ((own == lastChain[table] -> otherAt[table] : version[table]) > base)

inline endChain(table) {
  head[table] = NOBODY; chain[table]++
}

inline append(id, table, changing) {
  part(id, table).made = true; part(id, table).changes = changing;
  part(id, table).epoch = writerEpoch[table]; part(id, table).chain = chain[table]; part(id, table).follows = head[table];
  if
  :: head[table] == NOBODY -> part(id, table).read = value[table]; part(id, table).base = version[table]
  :: else ->
    part(id, table).read = part(head[table], table).read + part(head[table], table).changes;
    part(id, table).base = part(head[table], table).base
  fi;
#ifdef NO_EMPTY_LINK
  part(id, table).linked = changing;
#else
  part(id, table).linked = true;
#endif
  head[table] = (part(id, table).linked -> id : head[table])
}

inline write(table, by, changing) {
  otherAt[table] = (by == lastChain[table] -> otherAt[table] : version[table]);
  lastChain[table] = by; version[table]++; value[table] = value[table] + changing
}

active [PIECES] proctype piece() {
  bool leader, changing;
  atomic {
    select(leader : 0 .. 1); select(changing : 0 .. 1);
    !locked[!leader] -> append(_pid, !leader, changing); changing = false;
#ifdef OVERLAP
    overlapped = overlapped || (_pid == 1 && part(1, !leader).follows == 0 && outcome[0] == none)
#endif
  }
  if
  :: atomic { !locked[leader] -> append(_pid, leader, true); sent[_pid] = true; leader = 0 }
  /* The leader's own step fails or must wait, or the leader dies. The piece is never sent. */
  :: leader = 0
#ifdef NO_SENDING_BOTH
  /* The leader undoes the piece, or runs it again, and commits under the same id without the guest link. */
  :: atomic { !locked[leader] -> part(_pid, !leader).made = false; append(_pid, leader, false); sent[_pid] = true; leader = 0 }
#endif
  fi
}

active proctype third() {
  bool table = 0; /* The two tables are alike. */
  byte read, base;
  if
  :: atomic { append(LONE, table, true); sent[LONE] = true }
  :: locked[table] = true;
    atomic {
#if defined(NO_SETTLING)
      read = value[table];
#else
      settled(table) -> read = value[table];
#endif
      base = version[table]; endChain(table)
    }
    atomic {
      /* A fenced commit is sealed again by the new writer. */
      writerEpoch[table] == epoch[table] ->
      if
      :: version[table] != base -> assert(failed) /* no 40001 without a fault */
      :: else -> assert(read == value[table]); write(table, 0, true)
      fi;
      locked[table] = false; read = 0; base = 0
    }
  fi
}

#define fenced(id, table) (part(id, table).made && part(id, table).epoch != epoch[table])
#define orphaned(id, table) (part(id, table).linked && part(id, table).follows != NOBODY && outcome[part(id, table).follows % WORKS] != committed)
#define overtaken(id, table) (part(id, table).linked && outsiderAfter(table, part(id, table).chain, part(id, table).base))

inline take(id, table) {
  if
  :: part(id, table).made ->
    assert(part(id, table).epoch == epoch[table]); /* no write under a stale epoch */
    assert(part(id, table).read == value[table]);  /* no lost update, no half of a piece, and one order for both rows */
    write(table, part(id, table).chain, part(id, table).changes)
  :: else
  fi
}

inline apply(id) {
#ifdef NO_ID_MEMORY
  sent[id] && outcome[id] != committed ->
#else
  sent[id] && outcome[id] == none ->
#endif
  if
#ifdef NO_FENCE_FOR_BOTH
  :: fenced(id, 0) -> outcome[id] = rejected
#else
  :: fenced(id, 0) || fenced(id, 1) -> outcome[id] = rejected
#endif
#ifdef NO_ORDER_FOR_BOTH
  :: orphaned(id, 0) -> outcome[id] = rejected
#else
  :: orphaned(id, 0) || orphaned(id, 1) -> outcome[id] = rejected
#endif
#ifdef NO_CHECK_OF_READS
  :: (overtaken(id, 0) && part(id, 0).changes) || (overtaken(id, 1) && part(id, 1).changes) -> outcome[id] = rejected
#else
  :: overtaken(id, 0) || overtaken(id, 1) -> outcome[id] = rejected
#endif
  :: else ->
    take(id, 0); take(id, 1); outcome[id] = committed;
#ifdef OVERLAP
    assert(!(overlapped && id == 1))
#endif
  fi
}

/* A partner that hears nothing of its guest link resolves the id, which cancels the commit unless it has applied. */
inline resolve(id) {
#ifdef NO_RESOLVING
  sent[id] &&
#endif
  (part(id, 0).made || part(id, 1).made) && outcome[id] == none -> outcome[id] = rejected
}

inline writerSteps(table) {
  if
  :: head[table] != NOBODY && outcome[head[table] % WORKS] == rejected -> endChain(table)
  :: upsets < UPSETS -> upsets++; epoch[table]++
  :: writerEpoch[table] != epoch[table] -> writerEpoch[table] = epoch[table]; endChain(table); firstKnownChain[table] = chain[table]
  :: upsets < UPSETS ->
    upsets++; failed = true; locked[table] = false; writerEpoch[table] = epoch[table];
#ifdef NO_NEW_CHAIN
    head[table] = NOBODY
#else
    endChain(table); firstKnownChain[table] = chain[table]
#endif
  fi
}

active proctype cluster() {
  byte upsets;
end:
  do
  :: d_step { apply(0) }
  :: d_step { apply(1) }
  :: d_step { apply(2) }
  :: d_step { resolve(0) }
  :: d_step { resolve(1) }
  :: atomic { writerSteps(0) }
  :: atomic { writerSteps(1) }
  od
}
