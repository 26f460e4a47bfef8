/* Preloaded into a node, this makes reads fail with EIO at byte BAD_OFFSET of each file in BAD_INODES (",1,2,").
 * If BAD_CALLER is set, only the reads of a library with that in its name fail. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>

static int is_spared(void *caller) {
    Dl_info library;
    return getenv("BAD_CALLER") && !(dladdr(caller, &library) && strstr(library.dli_fname, getenv("BAD_CALLER")));
}

static ssize_t read_for(void *caller, int fd, void *to, size_t count, off64_t at) {
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    off64_t bad = atol(getenv("BAD_OFFSET"));
    struct stat file;
    char inode[32];
    if (at <= bad && bad < at + (off64_t) count && fstat(fd, &file) == 0) {
        snprintf(inode, sizeof inode, ",%lu,", (unsigned long) file.st_ino);
        if (strstr(getenv("BAD_INODES"), inode) && !is_spared(caller)) {
            errno = EIO;
            return -1;
        }
    }
    return real(fd, to, count, at);
}

ssize_t pread64(int fd, void *to, size_t count, off64_t at) {
    return read_for(__builtin_return_address(0), fd, to, count, at);
}

ssize_t pread(int fd, void *to, size_t count, off64_t at) {
    return read_for(__builtin_return_address(0), fd, to, count, at);
}
