// Preloaded into a process. Once the file $STEP_IF exists, the next of RocksDB's flushes that waits for a time on the
// wall clock has that clock set back by an hour while it waits. The file is deleted to show that this has happened.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static volatile long seconds_back;

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = syscall(SYS_clock_gettime, clock, now);
    if (clock == CLOCK_REALTIME) now->tv_sec -= seconds_back;
    return result;
}

int gettimeofday(struct timeval *now, void *zone) {
    struct timespec exact;
    clock_gettime(CLOCK_REALTIME, &exact);
    now->tv_sec = exact.tv_sec;
    now->tv_usec = exact.tv_nsec / 1000;
    return 0;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
    int (*wait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *) =
        dlsym(RTLD_NEXT, "pthread_cond_timedwait");
    struct timespec truly = *until;
    // The JVM waits on the monotonic clock, which counts from the machine's start.
    if (until->tv_sec > 1000000000) {
        char thread[16] = "";
        prctl(PR_GET_NAME, thread);
        if (strncmp(thread, "rocksdb:high", 12) == 0 && unlink(getenv("STEP_IF")) == 0) seconds_back += 3600;
        truly.tv_sec += seconds_back;
    }
    return wait(condition, mutex, &truly);
}
