/* Preloaded into one process. Adds the nanoseconds in CLOCK_OFFSET_FILE (int64, mapped, so it can change) to its wall clock. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static int (*read_clock)(clockid_t, struct timespec *);
static int (*wait_for_condition)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
static long long zero_nanos;
static volatile long long *offset_nanos = &zero_nanos;

__attribute__((constructor)) static void load_settings(void) {
  int descriptor = getenv("CLOCK_OFFSET_FILE") ? open(getenv("CLOCK_OFFSET_FILE"), O_RDONLY) : -1;
  if (descriptor >= 0) {
    offset_nanos = mmap(NULL, 8, PROT_READ, MAP_SHARED, descriptor, 0);
    close(descriptor);
  }
  wait_for_condition = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2") ?: dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  read_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

static struct timespec add_nanos(struct timespec time, long long nanos) {
  nanos += time.tv_sec * 1000000000LL + time.tv_nsec;
  return (struct timespec){nanos / 1000000000, nanos % 1000000000};
}

int clock_gettime(clockid_t clock, struct timespec *result) {
  if (!read_clock) load_settings();
  int status = read_clock(clock, result);
  if (status == 0 && clock == CLOCK_REALTIME) *result = add_nanos(*result, *offset_nanos);
  return status;
}

/* A deadline under 10^9 s is monotonic. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
  struct timespec shifted = add_nanos(*deadline, deadline->tv_sec < 1000000000 ? 0 : -*offset_nanos);
  return wait_for_condition(condition, mutex, &shifted);
}
