/*
 * A transaction that arrives in one piece runs at a writer, under borrowed locks, and commits on that writer's chain.
 * See journal/decisions/one-piece-commits.md.
 *
 * Every client adds one to the fee row, draws a serial, and then adds one to an account, so PostgreSQL would see no deadlock.
 * Two send that in one piece. The fee row's writer leads, and the accounts' is its partner: the harder case, as with one writer
 * all rows are on chains. Each batch has one piece. A third client goes statement by statement, or changes only the account.
 * Either table may flip, and either writer may crash. Define a NO_... name to take one rule out.
 * With GUESSING, a piece guesses its serial, and its commit draws it.
 */
#define PIECES 2
#define UPSETS 2
#define NOBODY 9

/* Rows 0 and 1 are accounts, in table 0. The fee row is in table 1. */
#define FEE 2

mtype = { none, committed, rejected };

/* The catalog. For the fee row: the chain that wrote it last, and its value after the last write by another. */
byte epoch[2], value[3], lastChain, otherAt, serials, lastSerial, drawnElsewhere;
mtype outcome[PIECES] = none;
#define outsiderAfter(chain, base) ((chain == lastChain -> otherAt : value[FEE]) > base)

/* The writers. One goes on under its old epoch until it hands over. A leader's term ends at that, or at its crash. */
byte writerEpoch[2], holder[3] = NOBODY;
byte chain = 1, head = NOBODY, term;

/* A piece's commit, and the answer that its proxy has. */
typedef Link {
  bool appended, answered;
  byte accountEpoch, account, feeEpoch, fee, base, inChain, follows, serial, foretold
};
Link link[PIECES];

/* A cancel can decide a link before an earlier one, so a writer waits for all that it remembers. */
byte firstKnownChain = 1;
#define over(id) (link[id].inChain < firstKnownChain || outcome[id] != none)
#define settled (over(0) && over(1))
#define newestFee (head == NOBODY -> value[FEE] : link[head % PIECES].fee + 1)

bool failed, feeBorrowed, paid[PIECES + 1];

inline endChain() {
  head = NOBODY; chain++
}

inline free(row) {
  holder[row] = (holder[row] == _pid -> NOBODY : holder[row])
}

inline payFee(client, by, read, drawn) {
  assert(read == value[FEE]); /* no lost update, and nothing rests on a rejected link */
  assert(drawn > lastSerial); /* serials follow the fee row's order */
  assert(drawn != drawnElsewhere);
  assert(!paid[client]);
  paid[client] = true; lastSerial = drawn;
  otherAt = (by == lastChain -> otherAt : value[FEE]);
  lastChain = by; value[FEE]++
}

/* The client's own order. It hears each answer at once, so it can be refused only after a fault. */
inline stepByStep(row, withFee) {
  if
  :: withFee ->
    atomic { holder[FEE] == NOBODY -> holder[FEE] = _pid }
    atomic {
#if defined(NO_SETTLING)
      fee = newestFee;
#elif defined(NO_SETTLING_ALL)
      head == NOBODY || outcome[head] != none -> fee = value[FEE];
#else
      settled -> fee = value[FEE];
#endif
      assert(fee <= value[FEE]); /* no dirty read */
      serials++; serial = serials;
      if
      :: holder[FEE] == _pid && head != NOBODY -> endChain()
      :: else
      fi
    }
  :: else
  fi;
  atomic {
#ifdef NO_PATIENCE
    /* NOWAIT must wait for a borrowed lock: in the clients' order, none who lacks the fee row has the account. */
    assert(!withFee || failed || holder[row] >= PIECES);
#endif
    holder[row] == NOBODY -> holder[row] = _pid; account = value[row]
  }
#ifdef NO_KEEPING
  free(FEE); /* The lock passes on at COMMIT, though the fence may yet reject that. */
#endif
  atomic {
    /* A fenced commit is sealed again by the new writer. */
    writerEpoch[0] == epoch[0] && (!withFee || writerEpoch[1] == epoch[1]) ->
    if
    :: account != value[row] || (withFee && fee != value[FEE]) -> assert(failed) /* no 40001 without a fault */
    :: else ->
      value[row]++;
      if
      :: withFee -> payFee(_pid, 0, fee, serial)
      :: else
      fi
    fi;
    free(row); free(FEE); fee = 0; account = 0; serial = 0
  }
}

/* A piece's batch, and then its proxy. */
active [PIECES] proctype piece() {
  byte fee, account, serial, began, sawHead;
#ifdef NO_LATE_DRAW
  atomic { serials++; link[_pid].serial = serials }
#endif
  /* The two writers take their locks in any order. */
  atomic {
    holder[_pid] == NOBODY -> holder[_pid] = _pid;
    link[_pid].account = value[_pid]; link[_pid].accountEpoch = writerEpoch[0]
  }
  if
  :: atomic {
      holder[FEE] == NOBODY -> holder[FEE] = _pid; feeBorrowed = true; began = term; sawHead = head;
      link[_pid].fee = newestFee; link[_pid].base = (head == NOBODY -> value[FEE] : link[head % PIECES].base)
    }
#if defined(GUESSING) || defined(NO_CHECK_OF_GUESS)
    link[_pid].serial = (head == NOBODY -> serials : link[head % PIECES].serial) + 1;
#elif !defined(NO_LATE_DRAW)
    atomic { serials++; link[_pid].serial = serials }
#endif
    atomic {
#ifndef NO_FORETELLING
      link[_pid].foretold = link[_pid].serial;
#endif
      if
#ifdef NO_CHECK_AT_APPEND
      :: began == term ->
#else
      :: began == term && sawHead == head ->
#endif
        link[_pid].appended = true; link[_pid].feeEpoch = writerEpoch[1];
        link[_pid].inChain = chain; link[_pid].follows = head; head = _pid
      :: else
      fi;
      feeBorrowed = feeBorrowed && holder[FEE] != _pid; free(FEE); began = 0; sawHead = 0
    }
#ifdef NO_PARTNER_KEEPING
    free(_pid);
#endif
#ifdef NO_WAITING
    link[_pid].answered = link[_pid].appended
#endif
#ifndef NO_GIVING_BACK
  :: holder[FEE] != NOBODY
#endif
  fi;
  /* The proxy may find the writer silent at any time, and cancel the commit. */
  atomic {
    outcome[_pid] = (outcome[_pid] == none -> rejected : outcome[_pid]);
    assert(outcome[_pid] == committed || !link[_pid].answered); /* what the client heard stays true */
    assert(outcome[_pid] == rejected || !failed || link[_pid].foretold == link[_pid].serial); /* no answer is lost */
    free(_pid)
  }
  if
  :: outcome[_pid] == committed
  :: else -> stepByStep(_pid, true)
  fi;
  assert(paid[_pid] || failed)
}

active proctype interactive() {
  byte fee, account, serial;
  bool paysFee;
  select(paysFee : 0 .. 1);
#if defined(GUESSING) || defined(NO_CHECK_OF_GUESS)
  atomic { serials = serials + !paysFee; drawnElsewhere = (paysFee -> 0 : serials) }
#endif
  stepByStep(0, paysFee)
}

inline apply(id) {
  link[id].appended && outcome[id] == none ->
  if
  :: link[id].accountEpoch != epoch[0] || link[id].feeEpoch != epoch[1] -> outcome[id] = rejected
#ifndef NO_ORDER
  :: link[id].follows != NOBODY && outcome[link[id].follows] != committed -> outcome[id] = rejected
#endif
#ifndef NO_ROWS
  :: link[id].account != value[id] || outsiderAfter(link[id].inChain, link[id].base) -> outcome[id] = rejected
#endif
#ifdef GUESSING
  :: link[id].serial != serials + 1 -> outcome[id] = rejected
#endif
  :: else ->
    serials = (serials < link[id].serial -> link[id].serial : serials);
    assert(link[id].account == value[id]);
    value[id]++;
    payFee(id, link[id].inChain, link[id].fee, link[id].serial);
    outcome[id] = committed
  fi
}

inline crash(table) {
  upsets++; failed = true; writerEpoch[table] = epoch[table]
}

active proctype cluster() {
  byte upsets;
end:
  do
  :: d_step { apply(0) }
  :: d_step { apply(1) }
  :: d_step { head != NOBODY && outcome[head] == rejected -> endChain() }
  :: d_step { upsets < UPSETS -> upsets++; epoch[0]++ }
  :: d_step { upsets < UPSETS -> upsets++; epoch[1]++ }
  :: d_step {
      writerEpoch[0] != epoch[0] -> writerEpoch[0] = epoch[0];
#ifdef NO_HAND_OVER
      holder[0] = NOBODY
#endif
    }
  :: d_step {
      writerEpoch[1] != epoch[1] -> writerEpoch[1] = epoch[1]; term++; endChain(); firstKnownChain = chain;
      holder[FEE] = (feeBorrowed -> NOBODY : holder[FEE]); feeBorrowed = false /* A leader's borrowed lock is not handed over. */
    }
  :: d_step { upsets < UPSETS -> crash(0); holder[0] = NOBODY; holder[1] = NOBODY }
  :: d_step {
      upsets < UPSETS -> crash(1); holder[FEE] = NOBODY; term++;
#ifndef NO_NEW_CHAIN
      endChain(); firstKnownChain = chain
#else
      head = NOBODY
#endif
    }
  od
}
