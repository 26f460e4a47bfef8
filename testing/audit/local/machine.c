/* Preloaded into a node, this lets the audit set that node's wall clock and hang its disk while it runs. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define BILLION 1000000000
#define GLIBC_MONOTONIC_CONDITION 2

/* The file that AUDIT_MACHINE names. */
static volatile struct { long nanos_ahead, disk_hangs; } *machine;
static int (*real_time)(clockid_t, struct timespec *);
static int (*real_wait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

__attribute__((constructor)) static void begin(void) {
    if (machine) return;
    real_time = dlsym(RTLD_NEXT, "clock_gettime");
    real_wait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
    machine = mmap(0, sizeof *machine, PROT_READ, MAP_SHARED, open(getenv("AUDIT_MACHINE"), O_RDONLY | O_CLOEXEC), 0);
}

static struct timespec plus(struct timespec time, long nanos) {
    __int128 sum = time.tv_sec * (__int128) BILLION + time.tv_nsec + nanos;
    return (struct timespec) {sum / BILLION, sum % BILLION};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    begin();
    int result = real_time(clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) *time = plus(*time, machine->nanos_ahead);
    return result;
}

int gettimeofday(struct timeval *time, void *zone) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    *time = (struct timeval) {now.tv_sec, now.tv_nsec / 1000};
    return 0;
}

time_t time(time_t *to) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return to ? *to = now.tv_sec : now.tv_sec;
}

/* As in Linux, a wait until a time of the wall clock lasts until the wall clock shows that time. */
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
    begin();
    if (condition->__data.__wrefs & GLIBC_MONOTONIC_CONDITION) return real_wait(condition, mutex, until);
    for (;;) {
        long ahead = machine->nanos_ahead;
        struct timespec really = plus(*until, -ahead);
        int result = real_wait(condition, mutex, &really);
        if (result != ETIMEDOUT || machine->nanos_ahead >= ahead) return result;
    }
}

static int sync_with(long call, int file) {
    while (machine->disk_hangs) usleep(20000);
    return syscall(call, file);
}

int fsync(int file) { return sync_with(SYS_fsync, file); }
int fdatasync(int file) { return sync_with(SYS_fdatasync, file); }
