// Preloaded into a process, this puts its wall clock ahead by the seconds in the file $WALL_CLOCK. It needs glibc.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>

#define GLIBC_MONOTONIC_CONDITION 2

static volatile long *seconds_ahead;
static int (*real_time)(clockid_t, struct timespec *);
static int (*real_wait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

__attribute__((constructor)) static void begin(void) {
    if (seconds_ahead) return;
    real_time = dlsym(RTLD_NEXT, "clock_gettime");
    real_wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
    seconds_ahead = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, open(getenv("WALL_CLOCK"), O_RDONLY | O_CLOEXEC), 0);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    begin();
    int result = real_time(clock, now);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) now->tv_sec += *seconds_ahead;
    return result;
}

int gettimeofday(struct timeval *now, void *zone) {
    struct timespec exact;
    clock_gettime(CLOCK_REALTIME, &exact);
    *now = (struct timeval) {exact.tv_sec, exact.tv_nsec / 1000};
    return 0;
}

time_t time(time_t *to) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return to ? *to = now.tv_sec : now.tv_sec;
}

// As in Linux, a step back lengthens a wait until a time on the wall clock.
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
    begin();
    if (condition->__data.__wrefs & GLIBC_MONOTONIC_CONDITION) return real_wait(condition, mutex, until);
    for (;;) {
        long ahead = *seconds_ahead;
        struct timespec truly = {until->tv_sec - ahead, until->tv_nsec};
        int result = real_wait(condition, mutex, &truly);
        if (result != ETIMEDOUT || *seconds_ahead >= ahead) return result;
    }
}
