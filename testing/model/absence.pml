/*
 * Taking a catalog member out of the voters, and putting it back.
 *
 * An entry says who is out, and which of those are excused. Whoever is out does not count toward a
 * commit or an election. A recovery waits for all but the excused, unless most have restarted. A majority is always one of the
 * whole group. A member goes in -> out -> excused and back, by one committed entry for each step.
 *
 * Any member may be taken out or put back at any time, dead or not, and any may call a recovery.
 * A crash or a partition is a step that is not taken. A minority at a time may have lost its disk,
 * and then holds any log that ever was, or none. rejoin.pml has the single votes of an election,
 * which is one step here. Define a NO_... name to take one rule out, FIVE for five members,
 * and LONGER for one more entry. With GROWING, one leader also makes a group of three into five.
 */
#if defined(GROWING)
#define N 5
#define FOUNDERS 7
#define MAY_BE_OUT 4
#define QUICK_ENTRIES 6
#define LOSSES 2
#elif defined(FIVE)
#define N 5
#define MAY_BE_OUT 24 /* the last two, to keep the search small */
#define QUICK_ENTRIES 3
#define LOSSES 2
#else
#define N 3
#define MAY_BE_OUT 7
#define QUICK_ENTRIES 5
#define LOSSES 1
#endif
#ifdef LONGER
#define ENTRIES (QUICK_ENTRIES + 1)
#else
#define ENTRIES QUICK_ENTRIES
#endif
#define ALL ((1 << N) - 1)
#ifndef FOUNDERS
#define FOUNDERS ALL
#endif
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

/* All logs form one tree, so a log is the number of its last entry. Entry 0 is the empty log. */
typedef Entry { byte term, members, out, excused, earlier /* the set of entries up to this one */ };
Entry e[8];
byte entries = 2;

typedef Member {
  byte term, log; /* on disk; a term is the number of its first entry */
  bool leads, settled; /* settled: it has committed its last entry */
  byte acks; /* who has acknowledged that entry */
  byte proves; /* the suspects that started before that entry was appended */
  byte vouches /* the suspects that are trusted once they have its log */
};
Member m[N];
byte suspects = ALL & ~FOUNDERS, losses, newestTerm = 1, acknowledged = 1;

hidden byte k, set, highest, out, excused;
byte added;
byte a, b, next;

#define GROUP(i) e[m[i].log].members
#define MINORITY(group) ((SIZE(group) - 1) / 2)
#define OUT(i) e[m[i].log].out
#define EXCUSED(i) e[m[i].log].excused
#define TERM(i) e[m[i].log].term
#define NOT_NEWER(i, j) (TERM(i) < TERM(j) || (TERM(i) == TERM(j) && m[i].log <= m[j].log))

#ifdef NO_WHOLE_MAJORITY
#define MAJORITY(i) (SIZE(GROUP(i) & ~OUT(i)) / 2 + 1)
#else
#define MAJORITY(i) (SIZE(GROUP(i)) / 2 + 1)
#endif

#ifdef NO_COUNT_RULE
#define COUNTED(i) GROUP(i)
#else
#define COUNTED(i) (GROUP(i) & ~OUT(i))
#endif

#ifdef NO_VOTE_RULE
#define VOTERS(i) GROUP(i)
#else
#define VOTERS(i) (GROUP(i) & ~OUT(i))
#endif

#ifdef NO_STEP_OUT
#define MAY_EXCUSE(i, who) true
#else
#define MAY_EXCUSE(i, who) HAS(OUT(i), who)
#endif

#ifdef NO_STEP_BACK
#define MAY_PUT_BACK(i, who) true
#else
#define MAY_PUT_BACK(i, who) !HAS(EXCUSED(i), who)
#endif

#if defined(NO_OWN_ENTRY_FIRST)
#define MAY_STEP(i) (m[i].settled || m[i].log == m[i].term)
#elif defined(NO_COMMIT_BETWEEN_STEPS)
#define MAY_STEP(i) (m[i].settled || m[i].log != m[i].term)
#else
#define MAY_STEP(i) m[i].settled
#endif

#if defined(NO_AWAITING_THE_OUT)
#define AWAITED(i) (GROUP(i) & ~OUT(i))
#elif defined(NO_AWAITING_ALL)
#define AWAITED(i) (GROUP(i) & ~EXCUSED(i))
#else
#define MOST_RESTARTED(i) (SIZE(GROUP(i) & ~EXCUSED(i) & suspects) >= MAJORITY(i))
#define AWAITED(i) (MOST_RESTARTED(i) -> GROUP(i) : GROUP(i) & ~EXCUSED(i))
#endif

/* The recovery that needs all awaited members but one. It is no rule of ours: see the journal. */
#ifdef ALL_BUT_ONE
#define LEFT_OUT(x) ANY_MEMBER(x)
#define ENOUGH(i, set) (SIZE(set) >= MAJORITY(i) && SIZE(AWAITED(i) & ~(set)) <= 1)
#else
#define LEFT_OUT(x) x = N
#define ENOUGH(i, set) ((AWAITED(i) & ~(set)) == 0)
#endif

inline follow(who, newTerm) {
  m[who].term = newTerm; m[who].leads = false; m[who].settled = false;
  m[who].acks = 0; m[who].proves = 0; m[who].vouches = 0
}

inline append(l) {
  e[entries].term = m[l].term; e[entries].out = out; e[entries].excused = excused;
  e[entries].members = GROUP(l) | added; added = 0;
  e[entries].earlier = e[m[l].log].earlier | BIT(entries);
  m[l].log = entries; entries++;
  m[l].settled = false; m[l].acks = BIT(l) & COUNTED(l); m[l].proves = suspects & GROUP(l)
}

/* Sets "set" to those of the group who would vote for c. */
inline poll(c, group) {
  set = 0; highest = 0;
  for (k : 0 .. N - 1) {
    if
    :: HAS(group, k) && NOT_NEWER(k, c) ->
      set = set | BIT(k); highest = (m[k].term > highest -> m[k].term : highest)
    :: else
    fi
  }
}

inline win(c) {
  assert(HAS(e[m[c].log].earlier, acknowledged)); /* no acknowledged entry is lost */
  assert(highest == newestTerm); /* no term has two leaders */
  if
  :: entries < ENTRIES && FOUNDERS == ALL ->
    newestTerm = entries;
    for (k : 0 .. N - 1) { if :: HAS(set, k) -> follow(k, newestTerm) :: else fi }
    suspects = suspects & ~BIT(c);
    m[c].leads = true; m[c].vouches = set & suspects;
    out = OUT(c); excused = EXCUSED(c);
    append(c)
  :: else
  fi
}

inline copy(l, f) {
  follow(f, m[l].term);
  m[f].log = m[l].log;
  if
  :: HAS(m[l].vouches, f) ->
    suspects = suspects & ~BIT(f);
    for (k : 0 .. N - 1) { m[k].proves = m[k].proves & suspects; m[k].vouches = m[k].vouches & suspects }
  :: else
  fi;
  if
  :: !m[l].settled -> m[l].acks = m[l].acks | (BIT(f) & COUNTED(l) & ~suspects)
  :: else
  fi
}

inline commit(l) {
  m[l].settled = true; m[l].acks = 0; m[l].vouches = m[l].vouches | m[l].proves; m[l].proves = 0;
  if
  :: HAS(e[m[l].log].earlier, acknowledged) -> acknowledged = m[l].log
  :: else -> assert(HAS(e[acknowledged].earlier, m[l].log)) /* there is one history */
  fi;
  for (k : 0 .. N - 1) { /* a late commit is in every later leader's log */
    assert(!m[k].leads || m[k].term < m[l].term || HAS(e[m[k].log].earlier, m[l].log))
  }
}

inline loseDisk(i, old) {
  losses++; suspects = suspects | BIT(i);
  follow(i, e[old].term);
  m[i].log = old;
  for (k : 0 .. N - 1) { m[k].proves = m[k].proves & ~BIT(i); m[k].vouches = m[k].vouches & ~BIT(i) }
}

/* A read point counts every trusted member, out or not. */
inline confirmRead(l) {
  set = 0;
  for (k : 0 .. N - 1) { set = set | (m[k].term <= m[l].term -> BIT(k) : 0) }
  assert(m[l].term == newestTerm || SIZE(set & GROUP(l) & ~suspects) <= SIZE(GROUP(l)) / 2) /* there is no second majority */
}

#define ANY_MEMBER(x) if :: x = 0 :: x = 1 :: x = 2 :: N > 3 -> x = 3 :: N > 3 -> x = 4 fi

active proctype group() {
  /* Member 0 leads, and the first entry has any members out. Those have missed it. */
  atomic {
    select(a : 0 .. ALL); select(b : 0 .. ALL);
    if
    :: (a & ~MAY_BE_OUT) == 0 && !HAS(a, 0) && SIZE(a) <= MINORITY(FOUNDERS) && (b & ~a) == 0 -> e[1].out = a; e[1].excused = b
    :: else
    fi;
    e[0].earlier = 1; e[1].earlier = 3; e[1].term = 1; e[0].members = FOUNDERS; e[1].members = FOUNDERS;
    for (k : 0 .. N - 1) { m[k].term = 1; m[k].log = HAS(FOUNDERS & ~e[1].out, k) }
    m[0].leads = true; m[0].settled = true; a = 0; b = 0
  }
end:
  do
  :: atomic {
      ANY_MEMBER(a);
      if
      :: HAS(VOTERS(a) & ~suspects, a) ->
        d_step { poll(a, (VOTERS(a) & ~suspects)); b = set }
        next = 0;
        do /* any majority of those who are willing */
        :: next < N && SIZE(b) > MAJORITY(a) && next != a && HAS(b, next) -> b = b & ~BIT(next); next++
        :: next < N && SIZE(b) > MAJORITY(a) -> next++
        :: else -> break
        od;
        next = 0;
        d_step { if :: SIZE(b) == MAJORITY(a) -> poll(a, b); win(a) :: else fi }
      :: HAS(GROUP(a), a) -> LEFT_OUT(b); /* a recovery */
        d_step {
          b = (AWAITED(a) & ~BIT(b)) | BIT(a);
          poll(a, b);
          if :: ENOUGH(a, set) -> win(a) :: else fi
        }
      :: m[a].leads && MAY_STEP(a) && entries < ENTRIES ->
        ANY_MEMBER(b);
        if
        :: b == 0 -> out = OUT(a); excused = EXCUSED(a) /* a write */
        :: !HAS(GROUP(a), b) -> out = OUT(a); excused = EXCUSED(a); added = BIT(b)
        :: HAS(MAY_BE_OUT & ~OUT(a), b) && SIZE(OUT(a)) < MINORITY(GROUP(a)) -> out = OUT(a) | BIT(b); excused = EXCUSED(a)
        :: HAS(MAY_BE_OUT, b) && SIZE(OUT(a) | BIT(b)) <= MINORITY(GROUP(a)) && MAY_EXCUSE(a, b) ->
          out = OUT(a) | BIT(b); excused = EXCUSED(a) | BIT(b)
        :: HAS(EXCUSED(a), b) -> out = OUT(a); excused = EXCUSED(a) & ~BIT(b)
        :: HAS(OUT(a), b) && MAY_PUT_BACK(a, b) -> out = OUT(a) & ~BIT(b); excused = EXCUSED(a) & ~BIT(b)
        :: else -> goto done
        fi;
        append(a)
      :: m[a].leads ->
        ANY_MEMBER(b);
        d_step { if :: a != b && HAS(GROUP(a), b) && m[b].term <= m[a].term -> copy(a, b) :: else fi }
      :: m[a].leads && SIZE(m[a].acks) >= MAJORITY(a) -> commit(a)
      :: m[a].leads -> d_step { confirmRead(a) }
      :: losses < LOSSES && HAS(e[acknowledged].members, a) &&
         SIZE((suspects | BIT(a)) & e[acknowledged].members) <= MINORITY(e[acknowledged].members) ->
        select(b : 0 .. entries - 1);
        loseDisk(a, b)
      :: !HAS(GROUP(a), a)
      fi;
done: a = 0; b = 0
    }
  od
}
