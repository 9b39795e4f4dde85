/*
 * A piece that ends in ROLLBACK, or lacks a parent, is answered by its batch. See journal/decisions/undone-pieces.md.
 *
 * Each of two pieces adds one to the fee row and draws a serial. The second also inserts a child whose parent is at first missing. Each
 * client is told the fee and the serial in any case. An undone piece changes no row, but is a link of the chain all the same: an empty
 * one, whose commit draws the serial. Another client inserts the parent. The writer may be deposed, and goes on without knowing.
 * Define a NO_... name to take one rule out.
 */
#define PIECES 2
#define NOBODY 9
#define NEVER 9

mtype = { none, committed, rejected };

/* The catalog rejects a commit only if a table that it names has had one under the other tenure. Each table has a bit for each tenure. */
#define FEES 0
#define PARENTS 1
byte broken[2];
#define isBroken(table, under) ((broken[table] >> under) & 1)
byte tenure, fee, serials, feeWhenParentCame = NEVER;
mtype outcome[PIECES] = none;
#define parent (feeWhenParentCame != NEVER)

/* The writer, and what it has seen of the log. */
byte writerTenure, head = NOBODY, knownFee, knownSerials, glances;
bool knownParent;

typedef Link { bool appended, saved, lacksParent, namesParents; byte tenure, fee, feeAfter, serial, follows };
Link link[PIECES];

/* What clients have been told. */
byte given;

inline commitTo(table, under) {
  broken[table] = broken[table] | 1 << (1 - under)
}

inline catchUp() {
  if
  :: writerTenure == tenure -> knownFee = fee; knownSerials = serials; knownParent = parent
  :: else
  fi
}

active [PIECES] proctype piece() {
  byte feeAtStart;
  bool parentAtStart, commits, toldOfError, lost;
  atomic { feeAtStart = fee; parentAtStart = parent; select(commits : 0 .. 1) }
  atomic {
    catchUp();
    link[_pid].appended = true; link[_pid].tenure = writerTenure; link[_pid].follows = head;
    link[_pid].fee = (head == NOBODY -> knownFee : link[head % PIECES].feeAfter);
    link[_pid].serial = (head == NOBODY -> knownSerials : link[head % PIECES].serial) + 1;
    link[_pid].lacksParent = _pid > 0 && !knownParent;
    link[_pid].saved = commits && !link[_pid].lacksParent;
#ifdef NO_NAMING_PARENTS
    link[_pid].namesParents = _pid > 0 && link[_pid].saved;
#else
    link[_pid].namesParents = _pid > 0;
#endif
#ifdef NO_UNDOING
    link[_pid].feeAfter = link[_pid].fee + 1;
#else
    link[_pid].feeAfter = link[_pid].fee + link[_pid].saved;
#endif
#ifndef NO_GLANCE
    glances = glances | (link[_pid].lacksParent -> 1 << _pid : 0);
#endif
#ifndef NO_REPLACING
    toldOfError = link[_pid].lacksParent;
#endif
    head = _pid
  }
  atomic {
#ifdef NO_WAITING
    (outcome[_pid] != none || !link[_pid].saved) ->
#else
    outcome[_pid] != none ->
#endif
    glances = glances & ~(1 << _pid);
    /* If its writer has gone, the answers may be lost. The proxy then resolves the piece's id, and takes a commit for a success. */
    if
    :: link[_pid].tenure != tenure -> lost = true; toldOfError = false
    :: skip
    fi;
    if
    :: outcome[_pid] == rejected /* It runs again, and its client has heard nothing. */
#ifndef NO_OWN_ID
    :: lost && !link[_pid].saved /* An empty link has another id, so the piece's is cancelled. */
#endif
    :: else ->
      assert(link[_pid].saved == (commits && !toldOfError));  /* what is acknowledged is saved */
      assert(link[_pid].fee >= feeAtStart);                   /* it sees every earlier commit */
      assert(link[_pid].fee <= fee);                          /* and nothing else */
      assert(!link[_pid].lacksParent || !parentAtStart);
      assert(!link[_pid].lacksParent || link[_pid].fee <= feeWhenParentCame); /* its snapshots do not go backward */
      assert((given & 1 << link[_pid].serial) == 0);          /* no serial is given twice */
      given = given | 1 << link[_pid].serial
    fi;
    feeAtStart = 0; parentAtStart = false; commits = false; toldOfError = false; lost = false
  }
}

/* The present writer serves this client, and a deposed one's glances do not hold it up. */
active proctype other() {
  atomic { glances == 0 || writerTenure != tenure -> feeWhenParentCame = fee; commitTo(PARENTS, tenure) }
  atomic {
    serials++;
    assert((given & 1 << serials) == 0);
    given = given | 1 << serials
  }
}

#define fenced(id) (isBroken(FEES, link[id].tenure) || link[id].namesParents && isBroken(PARENTS, link[id].tenure))

inline apply(id) {
  link[id].appended && outcome[id] == none ->
  if
#ifdef NO_CONFIRMING
  :: link[id].saved && fenced(id) -> outcome[id] = rejected
#else
  :: fenced(id) -> outcome[id] = rejected
#endif
#ifdef NO_EMPTY_LINK
  :: link[id].saved && link[id].follows != NOBODY && outcome[link[id].follows % PIECES] != committed -> outcome[id] = rejected
#else
  :: link[id].follows != NOBODY && outcome[link[id].follows % PIECES] != committed -> outcome[id] = rejected
#endif
  /* A guess that is too high would only leave a gap. */
  :: link[id].serial <= serials -> outcome[id] = rejected
  :: else ->
    assert(!link[id].saved || link[id].fee == fee); /* no lost update */
    fee = fee + link[id].saved; outcome[id] = committed; commitTo(FEES, link[id].tenure);
#ifdef NO_LASTING_DRAW
    serials = (link[id].saved -> link[id].serial : serials)
#else
    serials = link[id].serial
#endif
  fi
}

active proctype cluster() {
end:
  do
  :: d_step { apply(0) }
  :: d_step { apply(1) }
  :: d_step { link[0].appended && outcome[0] == none -> outcome[0] = rejected } /* Its proxy cancels it. */
  :: d_step { head != NOBODY && outcome[head % PIECES] == rejected -> head = NOBODY }
  :: d_step { tenure == 0 -> catchUp(); tenure++ }
  :: d_step { tenure != writerTenure && fee < PIECES -> fee++; commitTo(FEES, tenure) } /* The new writer commits. */
  :: d_step { tenure != writerTenure -> writerTenure = tenure; head = NOBODY; glances = 0; broken[FEES] = broken[FEES] & 1; broken[PARENTS] = broken[PARENTS] & 1 }
  od
}
