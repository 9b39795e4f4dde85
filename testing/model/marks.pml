/*
 * Two ways to trust a restarted member at once, neither of which is built. With either, a majority
 * serves one write. A member's run is refused by any member that has worked with a later run of it.
 *
 * CLEAN_STOP:  a mark on the disk says that its run stopped cleanly. A copy of the disk has it too.
 * otherwise:   a mark in the machine's memory says how far the disk had come. That is safe, until
 *              OLD_MACHINE lets a machine that was replaced return, with its disk and its memory.
 */
#ifdef CLEAN_STOP
#define N 3
#else
#define N 5
#endif
#define MINORITY (N / 2) /* the first so many may come back old */
#define HAS(set, i) (((set) >> (i)) & 1)
#define SIZE(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))

byte holders, suspects;
byte later, old; /* who is in its second run, and who has gone back to its first */
byte knowsOfLater[N]; /* whose second run each has logged */
bool acknowledged;
byte group, a, k;

/* Sets "a" if the group is a majority that trusts all its members. */
inline meet() {
  select(group : 0 .. (1 << N) - 1);
  a = SIZE(group) > MINORITY && (group & suspects) == 0;
  for (k : 0 .. N - 1) { a = a && !(HAS(group, k) && (knowsOfLater[k] & group & old)) }
}

inline log(runs) {
  for (k : 0 .. N - 1) { knowsOfLater[k] = knowsOfLater[k] | (HAS(group, k) -> runs : 0) }
}

active proctype members() {
end:
  do
  :: atomic {
      if
      :: meet();
        if
        :: a ->
          assert(!acknowledged || (group & holders)); /* no acknowledged write is lost */
          log((later & group));
          if
          :: acknowledged = true; holders = holders | group
          :: log((later & suspects)); /* the usual way back for the suspects */
            holders = holders | (acknowledged -> suspects : 0); old = old & ~suspects; suspects = 0
          fi
        :: else
        fi
      :: select(a : 0 .. MINORITY - 1);
        if
        :: !HAS(later | old, a) && !acknowledged -> /* its first run ends, and is kept */
          later = later | (1 << a);
#ifndef CLEAN_STOP
          suspects = suspects | (1 << a) /* on another machine, which has no mark */
#endif
        :: HAS(later, a) ->
          later = later & ~(1 << a); old = old | (1 << a);
          holders = holders & ~(1 << a); knowsOfLater[a] = 0;
#if defined(CLEAN_STOP) || defined(OLD_MACHINE)
          suspects = suspects & ~(1 << a)
#else
          suspects = suspects | (1 << a) /* the old disk disagrees with the mark */
#endif
        :: else
        fi
      fi;
      group = 0; a = 0; k = 0
    }
  od
}
