/*
 * A round of reads shares one read point and one frame. See journal/decisions/batch-rules.md.
 *
 * Two sessions read twice each, by a decision that the proxy made under earlier definitions. A round closes, asks for its read point and,
 * without waiting for that, sends its frame on the versions that it last saw. A session may cancel its read, and its next one takes the
 * same slot. Meanwhile the table is written, and the definitions change. Define a NO_... name to take one rule out.
 */
#define SESSIONS 2
#define READS 2
#define WRITES 2

mtype = { idle, queued, inRound, answered, toGeneralPath };

/* The catalog. */
byte version, definitions;

/* The proxy. The decision rests on the first definitions. */
byte seenVersion;
mtype state[SESSIONS] = idle;
byte statement[SESSIONS], versionAtStart[SESSIONS], definitionsAtStart[SESSIONS];

active [SESSIONS] proctype session() {
end:
  do
  :: atomic {
      statement[_pid] < READS ->
      statement[_pid]++; state[_pid] = queued; versionAtStart[_pid] = version; definitionsAtStart[_pid] = definitions
    }
    atomic {
      if
      :: state[_pid] == answered || state[_pid] == toGeneralPath
      :: state[_pid] == inRound /* It is cancelled, or times out. */
      fi;
      state[_pid] = idle; versionAtStart[_pid] = 0; definitionsAtStart[_pid] = 0
    }
  od
}

inline admit(slot) {
  if
  :: state[slot] == queued -> state[slot] = inRound; asked[slot] = statement[slot]
  :: else
  fi
}

inline deliver(slot) {
  if
#ifdef NO_NUMBERING
  :: asked[slot] != 0 && state[slot] != idle ->
#else
  :: asked[slot] == statement[slot] && state[slot] == inRound ->
#endif
    if
#ifndef NO_CHECK_OF_DECISION
    :: pointDefinitions != 0 -> state[slot] = toGeneralPath
#endif
    :: else ->
      assert(asked[slot] == statement[slot]);       /* no answer reaches another statement */
      assert(ranAt >= versionAtStart[slot]);        /* every later query sees an acknowledged write */
      assert(definitionsAtStart[slot] == 0);        /* a change holds for every later statement */
      state[slot] = answered
    fi
  :: else
  fi;
  asked[slot] = 0
}

active proctype loop() {
  byte asked[SESSIONS], pointVersion, pointDefinitions, ranAt;
end:
  do
  :: atomic { state[0] == queued || state[1] == queued -> admit(0); admit(1); ranAt = seenVersion }
    atomic { pointVersion = version; pointDefinitions = definitions }
    atomic {
#ifdef NO_CLOSING
      admit(0); admit(1);
#endif
      seenVersion = pointVersion;
#ifndef NO_AGREEMENT
      /* The frame is sent again unless it ran on the read point's versions. */
      ranAt = pointVersion
#endif
    }
    atomic { deliver(0); deliver(1); pointVersion = 0; pointDefinitions = 0; ranAt = 0 }
  od
}

active proctype others() {
end:
  do
  :: d_step { version < WRITES -> version++ }
  :: d_step { definitions == 0 -> definitions++ }
  od
}
