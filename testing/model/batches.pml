/*
 * Writes by key go to their writer in one frame, and to the log in one submit. See journal/decisions/batch-rules.md.
 *
 * Two sessions each send a debit of one row, which may not overdraw it. The proxy carries out a decision that it made earlier: the plan's
 * handle at the writer, and the definitions that gave the right to run it. Each statement has its own commit id, which the proxy chose.
 * The frame may be late, and the proxy may give up on either statement at any time, even one that has committed. A third client holds
 * the row in a transaction, and waits for the first session. The right may be revoked, the table may flip, and the writer may crash.
 * Define a NO_... name to take one rule out.
 */
#define SESSIONS 2
#define UPSETS 2
#define NOBODY 9

mtype = { none, committed, rejected, handedBack, debit, otherPlan };

/* The catalog. */
byte tenure, balance = 1, version, lastChain, otherAt;
bool revoked;
mtype outcome[SESSIONS] = none;

/* What the catalog said of a statement's id when its proxy gave up. */
mtype resolved[SESSIONS] = none;

/* The writer. It numbers the plans that are registered with it afresh at each start. */
byte writerTenure, incarnation, chain = 1, head = NOBODY, knownBalance = 1, knownVersion;
mtype planOfHandle = debit;

/* The second statement's row is held by the third client. The first is for any other row, as far as locks go. */
bool held;

/* A statement that would overdraw the row is an empty link. */
typedef Link { bool appended, changes; mtype plan; byte tenure, read, base, chain, follows };
Link link[SESSIONS];
#ifdef NO_OWN_ID
#define hasStatementsId(id) true
#else
#define hasStatementsId(id) link[id].changes
#endif
bool inFrame[SESSIONS], answered[SESSIONS], revokedAtStart[SESSIONS], emptySinceStart[SESSIONS];
mtype reply[SESSIONS] = none;
byte applied[SESSIONS];

inline endChain() {
  head = NOBODY; chain++
}

inline change(by, amount) {
  otherAt = (by == lastChain -> otherAt : version); lastChain = by; version++; balance = balance + amount;
  emptySinceStart[0] = emptySinceStart[0] || balance == 0; emptySinceStart[1] = emptySinceStart[1] || balance == 0
}

inline generalPath() {
  if
  :: !revoked && balance > 0 -> change(0, -1); applied[_pid]++; assert(applied[_pid] == 1) /* no write is applied twice */
  :: else
  fi
}

inline answer(rows) {
  assert(applied[_pid] == rows);             /* what is acknowledged is saved */
  assert(rows > 0 || emptySinceStart[_pid])  /* "0 rows" was true at some moment of the statement */
}

active [SESSIONS] proctype session() {
  atomic { inFrame[_pid] = true; revokedAtStart[_pid] = revoked; emptySinceStart[_pid] = balance == 0 }
  if
  :: atomic { reply[_pid] == handedBack || outcome[_pid] == rejected || resolved[_pid] == rejected -> generalPath() }
#ifdef NO_WAITING
  :: atomic { link[_pid].appended && !link[_pid].changes -> answer(0) }
#endif
  :: atomic { outcome[_pid] == committed -> answer(link[_pid].changes) }
  /* The writer's answer is lost, and the catalog says only that the id committed. */
  :: atomic { resolved[_pid] == committed -> answer(1) }
  fi;
  answered[_pid] = true
}

/* The proxy stops waiting for the writer. It never does so for the first session while the third client waits, which takes no fault. */
inline giveUp(id) {
  inFrame[id] && !answered[id] && resolved[id] == none && reply[id] == none && !held ->
#ifdef NO_RESOLVING
  reply[id] = handedBack
#else
  resolved[id] = (outcome[id] == committed && hasStatementsId(id) -> committed : rejected)
#endif
}

inline runStatement(id) {
  if
#ifndef NO_INCARNATION
  :: incarnation != 0 -> reply[id] = handedBack
#endif
  :: id == 1 && held -> reply[id] = handedBack
  :: else ->
    link[id].appended = true; link[id].plan = planOfHandle; link[id].tenure = writerTenure; link[id].chain = chain; link[id].follows = head;
    link[id].read = (head == NOBODY -> knownBalance : link[head % SESSIONS].read - link[head % SESSIONS].changes);
    link[id].base = (head == NOBODY -> knownVersion : link[head % SESSIONS].base);
    link[id].changes = link[id].read > 0;
    head = id
  fi
}

active proctype writer() {
end:
  atomic {
#ifdef NO_SETTING_ASIDE
    !held &&
#endif
    inFrame[0] && inFrame[1] ->
    if
    :: writerTenure == tenure -> knownBalance = balance; knownVersion = version
    :: else
    fi;
    runStatement(0); runStatement(1)
  }
}

active proctype holder() {
  if
  :: held = true; answered[0]; held = false
  :: skip
  fi
}

inline apply(id) {
  link[id].appended && outcome[id] == none ->
  if
#ifdef NO_CONFIRMING
  :: !link[id].changes -> outcome[id] = committed
#endif
#ifndef NO_ID_MEMORY
  :: resolved[id] == rejected && hasStatementsId(id) -> outcome[id] = rejected
#endif
#ifndef NO_FENCE
  :: link[id].tenure != tenure -> outcome[id] = rejected
#endif
#ifndef NO_PREMISES
  :: revoked -> outcome[id] = rejected
#endif
#ifndef NO_ORDER
  :: link[id].follows != NOBODY && outcome[link[id].follows % SESSIONS] != committed -> outcome[id] = rejected
#endif
#ifndef NO_ROWS
  :: (link[id].chain == lastChain -> otherAt : version) > link[id].base -> outcome[id] = rejected
#endif
  :: else ->
    assert(link[id].plan == debit);    /* it is the statement that the client sent */
    assert(link[id].tenure == tenure); /* no write under a stale epoch */
    assert(!revokedAtStart[id]);       /* a revoked right holds for every later statement */
    assert(link[id].read == balance);  /* no lost update, and no error that rests on what never was */
    change(link[id].chain, -link[id].changes);
    applied[id] = applied[id] + link[id].changes; assert(applied[id] <= 1);
    outcome[id] = committed
  fi
}

active proctype cluster() {
  byte upsets;
  bool credited;
end:
  do
  :: d_step { apply(0) }
  :: d_step { apply(1) }
  :: d_step { giveUp(0) }
  :: d_step { giveUp(1) }
  :: d_step { !credited -> credited = true; change(0, 1) } /* Another proxy's client. */
  :: d_step { upsets < UPSETS -> upsets++; revoked = true }
  :: d_step { upsets < UPSETS -> upsets++; tenure++ }
  :: d_step { writerTenure != tenure -> writerTenure = tenure; endChain() }
  :: d_step { upsets < UPSETS -> upsets++; incarnation++; planOfHandle = otherPlan; endChain() }
  od
}
