/* Preloaded into a node, this makes reads of its tables fail with EIO while the file FAILING exists. If that is not
 * empty, only the first half of each older table fails, as if its sectors were bad. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static long long changed_at(struct stat *file) {
    return file->st_mtim.tv_sec * 1000000000LL + file->st_mtim.tv_nsec;
}

ssize_t pread64(int fd, void *to, size_t count, off64_t at) {
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    struct stat failing, table;
    char link[40], path[4096] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (stat(getenv("FAILING"), &failing) == 0 && readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".sst") &&
        fstat(fd, &table) == 0 &&
        (failing.st_size == 0 || (at < table.st_size / 2 && changed_at(&table) <= changed_at(&failing)))) {
        errno = EIO;
        return -1;
    }
    return real(fd, to, count, at);
}

ssize_t pread(int fd, void *to, size_t count, off64_t at) {
    return pread64(fd, to, count, at);
}
