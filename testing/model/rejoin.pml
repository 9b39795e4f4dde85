/*
 * Raft with three members, the rule for suspect members, recovery by all members, and read points.
 *
 * A member may restart, and member 0 may come back with an empty or an earlier disk. A vote or
 * a copy of the leader's log is one step, and may come at any time while its sender is still a candidate or leader.
 * Define a NO_... name to take one rule out.
 */
#define N 3
#define TERMS 3
#define LENGTH 3
#define RESTARTS 1
#define NOBODY N
#define ALL 7

/* An entry is its term, and how many restarts came before it was appended. */
#define ENTRY(t) ((t) * 4 + restarts)
#define TERM_OF(e) ((e) / 4)
#define STAMP_OF(e) ((e) % 4)
#define LAST_TERM(i) (m[i].length == 0 -> 0 : TERM_OF(m[i].log[m[i].length - 1]))
#define HAS_MAJORITY(set) ((set) != 1 && (set) != 2 && (set) != 4)

mtype = { follower, candidate, recovering, leader };

typedef Member {
  byte term, votedFor = NOBODY, length, log[LENGTH]; /* on disk */
  mtype role = follower;
  byte votes, roster, commitLength;
  byte suspectSince; /* the number of its restart, or 0 once it is trusted */
  bool votedInRecovery
};
Member m[N];
Member backup; /* an earlier disk of member 0 */
byte restarts;
bool diskLost;

/* What clients have been told. */
byte acknowledged, acknowledgedLog[LENGTH];

hidden byte k;
byte a, b;

inline follow(who, newTerm) {
  if
  :: m[who].term < newTerm -> m[who].term = newTerm; m[who].votedFor = NOBODY; m[who].votedInRecovery = false
  :: else
  fi;
  m[who].role = follower; m[who].votes = 0; m[who].roster = 0; m[who].commitLength = 0
}

inline stand(i, as) {
  follow(i, m[i].term + 1);
  m[i].votedFor = i; m[i].role = as; m[i].votes = 1 << i; m[i].roster = (as == recovering -> ALL : 0)
}

inline append(i) { m[i].log[m[i].length] = ENTRY(m[i].term); m[i].length++ }

inline copyDisk(to, from) {
  to.length = from.length;
  for (k : 0 .. LENGTH - 1) { to.log[k] = from.log[k] }
}

#ifdef NO_VOTE_RULE
#define MAY_VOTE(v) true
#else
#define MAY_VOTE(v) (m[v].suspectSince == 0)
#endif

#ifdef NO_ROSTER
#define ON_ROSTER(c, v) true
#else
#define ON_ROSTER(c, v) (m[c].roster & (1 << v))
#endif

#ifdef NO_UNANIMITY
#define RECOVERED(c) HAS_MAJORITY(m[c].votes)
#else
#define RECOVERED(c) (m[c].votes == ALL)
#endif

#ifdef NO_COUNT_RULE
#define COUNTS(f) true
#else
#define COUNTS(f) (m[f].suspectSince == 0)
#endif

#ifdef NO_WITNESS_RULE
#define WITNESSES(f) true
#else
#define WITNESSES(f) (m[f].suspectSince == 0)
#endif

#ifdef NO_FRESH_ENTRY
#define PROVES(entry, f) true
#else
#define PROVES(entry, f) (STAMP_OF(entry) >= m[f].suspectSince)
#endif

inline vote(c, v) {
  follow(v, m[c].term);
  if
  :: (m[v].votedFor == NOBODY || m[v].votedFor == c) &&
     (LAST_TERM(c) > LAST_TERM(v) || (LAST_TERM(c) == LAST_TERM(v) && m[c].length >= m[v].length)) ->
    m[v].votedFor = c;
    m[v].votedInRecovery = m[c].role == recovering;
    m[c].votes = m[c].votes | (1 << v);
    if
    :: (m[c].role == candidate -> HAS_MAJORITY(m[c].votes) : RECOVERED(c)) ->
      m[c].role = leader; m[c].votes = 0; m[c].roster = 0; m[c].suspectSince = 0;
      append(c)
    :: else
    fi
  :: else
  fi
}

inline replicate(l, f) {
  follow(f, m[l].term);
  copyDisk(m[f], m[l]);
  if
  :: m[f].votedInRecovery && m[f].votedFor == l -> m[f].suspectSince = 0
  :: m[l].commitLength > 0 && PROVES(m[l].log[m[l].commitLength - 1], f) -> m[f].suspectSince = 0
  :: else
  fi;
  if
  :: COUNTS(f) ->
    m[l].commitLength = m[l].length;
    assert(m[l].length >= acknowledged);
    for (k : 0 .. LENGTH - 1) {
      assert(k >= acknowledged || acknowledgedLog[k] == m[l].log[k]); /* no acknowledged entry is replaced */
      acknowledgedLog[k] = m[l].log[k]
    }
    acknowledged = m[l].length
  :: skip /* the acknowledgement is lost, or does not count */
  fi
}

inline restart(i) {
  restarts++;
  follow(i, m[i].term);
  m[i].suspectSince = restarts; m[i].votedInRecovery = false;
  for (k : 0 .. N - 1) { m[k].roster = m[k].roster & (ALL - (1 << i)) }
  if
  :: i == 0 && !diskLost ->
    diskLost = true; m[0].term = backup.term; m[0].votedFor = backup.votedFor; copyDisk(m[0], backup)
  :: skip
  fi
}

active proctype group() {
end:
  do
  :: atomic {
      select(a : 0 .. N - 1);
      select(b : 0 .. N - 1);
      if
      :: a == b && m[a].term < TERMS && m[a].length < LENGTH && m[a].suspectSince == 0 -> stand(a, candidate)
      :: a == b && m[a].term < TERMS && m[a].length < LENGTH -> stand(a, recovering)
      :: a == b && m[a].role == leader && m[a].length < LENGTH -> append(a)
      :: a == b && restarts < RESTARTS -> restart(a)
      :: a == 0 && b == 0 && !diskLost && backup.term == 0 ->
        backup.term = m[0].term; backup.votedFor = m[0].votedFor; copyDisk(backup, m[0])
      :: a != b && m[a].term >= m[b].term && (m[b].term < m[a].term || m[b].role == follower) &&
         ((m[a].role == candidate && MAY_VOTE(b)) || (m[a].role == recovering && ON_ROSTER(a, b))) -> vote(a, b)
      :: a != b && m[a].role == leader && m[a].term >= m[b].term -> replicate(a, b)
      :: a != b && m[a].commitLength > 0 && m[a].term >= m[b].term && WITNESSES(b) ->
        assert(m[a].commitLength == acknowledged) /* a confirmed read point holds every acknowledged entry */
      :: skip
      fi;
      a = 0; b = 0
    }
  od
}
