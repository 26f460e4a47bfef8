/* Preloaded into a process, this makes one kind of call fail with EIO while the file FAILING exists. FAILING_CALL is
 * read, open, rename or stat, and FAILING_PATHS is a pattern for the whole path, as in "*0.log". */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fnmatch.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define REAL(function) ((__typeof__(&function)) dlsym(RTLD_NEXT, #function))

static int fails(const char *call, const char *path) {
    if (!path || strcmp(call, getenv("FAILING_CALL")) || fnmatch(getenv("FAILING_PATHS"), path, 0) ||
        access(getenv("FAILING"), F_OK)) {
        return 0;
    }
    errno = EIO;
    return 1;
}

static int fails_to_read(int fd) {
    char link[40], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && fails("read", path);
}

ssize_t read(int fd, void *to, size_t count) {
    return fails_to_read(fd) ? -1 : REAL(read)(fd, to, count);
}

ssize_t pread64(int fd, void *to, size_t count, off64_t at) {
    return fails_to_read(fd) ? -1 : REAL(pread64)(fd, to, count, at);
}

int open64(const char *path, int flags, int mode) {
    return fails("open", path) ? -1 : REAL(open64)(path, flags, mode);
}

int rename(const char *from, const char *to) {
    return fails("rename", from) ? -1 : REAL(rename)(from, to);
}

int access(const char *path, int mode) {
    return fails("stat", path) ? -1 : REAL(access)(path, mode);
}

int stat(const char *path, void *into) {
    return fails("stat", path) ? -1 : REAL(stat)(path, into);
}

int stat64(const char *path, void *into) {
    return fails("stat", path) ? -1 : REAL(stat64)(path, into);
}

int statx(int folder, const char *path, int flags, unsigned mask, void *into) {
    return fails("stat", path) ? -1 : REAL(statx)(folder, path, flags, mask, into);
}

void *opendir(const char *path) {
    return fails("open", path) ? NULL : REAL(opendir)(path);
}
