// Usage: round-trip MICROSECONDS COMMAND...
// Runs the command in a network of its own, in which loopback has that round trip, for clients too.
// It needs root, `ip` and /dev/net/tun, and suits kernels without netem. Build: cc -O2 -pthread.
#define _GNU_SOURCE
#include <err.h>
#include <fcntl.h>
#include <linux/if_tun.h>
#include <net/if.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/queue.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

// The kernel keeps each connection on one of these, so its packets stay in order.
#define CORES_PER_QUEUE 8

struct packet {
  STAILQ_ENTRY(packet) next;
  long due, size;
  char bytes[];
};

static long one_way_nanos;

static long now(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000000 + time.tv_nsec;
}

_Noreturn static void *delay(void *queue) {
  struct pollfd device = {(int)(long)queue, POLLIN, 0};
  STAILQ_HEAD(, packet) held = STAILQ_HEAD_INITIALIZER(held);
  char buffer[1 << 16];
  prctl(PR_SET_TIMERSLACK, 10000);
  for (;;) {
    struct packet *first = STAILQ_FIRST(&held);
    long size = read(device.fd, buffer, sizeof buffer), left = first ? first->due - now() : 0;
    if (size > 0) {
      struct packet *last = malloc(sizeof *last + size);
      *last = (struct packet){.due = now() + one_way_nanos, .size = size};
      memcpy(last->bytes, buffer, size);
      STAILQ_INSERT_TAIL(&held, last, next);
    }
    if (first && left <= 0) {
      if (write(device.fd, first->bytes, first->size) < 0) warn("write");
      STAILQ_REMOVE_HEAD(&held, next);
      free(first);
    } else if (size <= 0) {
      ppoll(&device, 1, first ? &(struct timespec){left / 1000000000, left % 1000000000} : NULL, NULL);
    }
  }
}

int main(int count, char **words) {
  if (count < 3) errx(2, "usage: round-trip MICROSECONDS COMMAND...");
  one_way_nanos = 500 * atol(words[1]);
  cpu_set_t cores;
  if (unshare(CLONE_NEWNET) || sched_getaffinity(0, sizeof cores, &cores)) err(1, "no network namespace");
  for (int core = 0; core < CPU_COUNT(&cores); core += CORES_PER_QUEUE) {
    struct ifreq request = {.ifr_name = "far", .ifr_flags = IFF_TUN | IFF_NO_PI | IFF_MULTI_QUEUE};
    long queue = open("/dev/net/tun", O_RDWR | O_NONBLOCK | O_CLOEXEC);
    pthread_t thread;
    if (ioctl(queue, TUNSETIFF, &request) || pthread_create(&thread, NULL, delay, (void *)queue)) err(1, "no tunnel");
  }
  // What is sent to loopback leaves through the tunnel, and what comes back from it is delivered.
  if (system("set -e; cd /proc/sys/net/ipv4/conf;"
             "echo 1 | tee far/route_localnet >far/accept_local; echo 0 | tee far/rp_filter >all/rp_filter;"
             "ip link set lo up; ip link set far up mtu 65000 txqueuelen 20000;"
             "ip route add 127.0.0.0/8 dev far src 127.0.0.1 table 1;"
             "ip rule add pref 1 iif lo lookup 1; ip rule add pref 2 lookup local; ip rule del pref 0"))
    errx(1, "no routes");
  if (fork() == 0) {
    execvp(words[2], words + 2);
    err(127, "%s", words[2]);
  }
  int status;
  return wait(&status) > 0 && WIFEXITED(status) ? WEXITSTATUS(status) : 1;
}
