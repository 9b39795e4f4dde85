/*
 * Whom a leader may take out of the voters while links fail. absence.pml shows that any choice is safe; this is about service.
 *
 * A minority of the machines is faulty. Any link to or from one of them may be cut or healed at any time, one way or both, and it may die.
 * The sound members always hear each other. Whatever happens, they must remain a majority of voters, so that they can elect a leader.
 * Define a NO_... name to take one rule out, and FIVE for five members.
 */
#ifdef FIVE
#define N 5
#define FAULTY 3 /* members 0 and 1 */
#else
#define N 3
#define FAULTY 1
#endif
#define ALL ((1 << N) - 1)
#define MAJORITY (N / 2 + 1)
#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

byte sends[N]; /* whom each member's messages reach */
byte out, leader, a, b;
hidden byte k, heard, vouched;

/* A call needs both directions. */
#define HEARS(i, j) (HAS(sends[i], j) && HAS(sends[j], i))
#define ANY_MEMBER(x) if :: x = 0 :: x = 1 :: x = 2 :: N > 3 -> x = 3 :: N > 3 -> x = 4 fi

/* Sets "heard" to those who answer i, and "vouched" to those of them that hear the member. */
inline ask(i, member) {
  heard = 0; vouched = 0;
  for (k : 0 .. N - 1) {
    if
    :: HEARS(i, k) -> heard = heard | BIT(k); vouched = vouched | (HEARS(k, member) << k)
    :: else
    fi
  }
}

#ifdef NO_AGREEMENT
#define MISSED(member) !HAS(heard, member)
#else
#define MISSED(member) (vouched == 0)
#endif

#ifdef NO_MAJORITY
#define SUPPORTED true
#else
#define SUPPORTED (SIZE(heard & ~out) >= MAJORITY)
#endif

active proctype group() {
  d_step { for (k : 0 .. N - 1) { sends[k] = ALL } }
end:
  do
  :: atomic {
      ANY_MEMBER(a);
      if
      :: ANY_MEMBER(b);
        if :: a != b && (HAS(FAULTY, a) || HAS(FAULTY, b)) -> sends[a] = sends[a] ^ BIT(b) :: else fi
      :: d_step { ask(a, a); if :: !HAS(out, a) && SIZE(heard & ~out) >= MAJORITY -> leader = a :: else fi }
      :: d_step { ask(leader, a); if :: SUPPORTED && MISSED(a) -> out = out | BIT(a) :: else fi }
      :: d_step { if :: HEARS(leader, a) -> out = out & ~BIT(a) :: else fi }
      fi;
      a = 0; b = 0;
      assert(SIZE(ALL & ~FAULTY & ~out) >= MAJORITY)
    }
  od
}
