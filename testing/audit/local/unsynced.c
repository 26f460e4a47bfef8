/* Preloaded into a node, this journals how to undo each write to its data folder, and which of them an fsync covered.
   unsynced.py reads the journal. Each fsync is also slowed, so that a power cut finds much that is not synced. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <dlfcn.h>
#include <unistd.h>

#define SYNC_MICROS 10000

/* A write is followed by the bytes that it replaces, unless those are zeros. A sync covers the journal up to `at`. */
struct note { long is_sync, inode, at, length, old_size, saved; };

static const char *data, *undo;
static int journal = -1;

__attribute__((constructor)) static void begin(void) {
    char path[PATH_MAX];
    data = getenv("AUDIT_DATA");
    undo = getenv("AUDIT_UNDO");
    snprintf(path, sizeof path, "%s/journal", undo);
    journal = open(path, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
}

static int is_data(int file, struct stat *status, char *link) {
    char path[PATH_MAX];
    if (journal < 0 || fstat(file, status) || !S_ISREG(status->st_mode)) return 0;
    sprintf(link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path) > (long) strlen(data) && !strncmp(path, data, strlen(data));
}

static void before_write(int file, long at, long length) {
    struct stat status;
    char link[32], kept[PATH_MAX];
    if (!is_data(file, &status, link)) return;
    /* A second name follows the file through renames, and keeps its inode from being used again. */
    snprintf(kept, sizeof kept, "%s/%lu", undo, status.st_ino);
    linkat(AT_FDCWD, link, AT_FDCWD, kept, AT_SYMLINK_FOLLOW);
    if (at < 0) at = fcntl(file, F_GETFL) & O_APPEND ? status.st_size : lseek(file, 0, SEEK_CUR);
    struct note *note = malloc(sizeof *note + length);
    *note = (struct note) {0, status.st_ino, at, length, status.st_size, 0};
    if (at < status.st_size) {
        char *old = (char *) (note + 1);
        int reading = open(link, O_RDONLY | O_CLOEXEC);
        long count = pread(reading, old, length, at);
        close(reading);
        if (count > 0 && (old[0] || memcmp(old, old + 1, count - 1))) note->saved = count;
    }
    syscall(SYS_write, journal, note, sizeof *note + note->saved);
    free(note);
}

static long total(const struct iovec *pieces, int count) {
    return count ? pieces->iov_len + total(pieces + 1, count - 1) : 0;
}

ssize_t write(int file, const void *bytes, size_t length) {
    before_write(file, -1, length);
    return syscall(SYS_write, file, bytes, length);
}

ssize_t writev(int file, const struct iovec *pieces, int count) {
    before_write(file, -1, total(pieces, count));
    return syscall(SYS_writev, file, pieces, count);
}

ssize_t pwrite(int file, const void *bytes, size_t length, off_t at) {
    before_write(file, at, length);
    return syscall(SYS_pwrite64, file, bytes, length, at);
}

ssize_t pwrite64(int file, const void *bytes, size_t length, off64_t at) { return pwrite(file, bytes, length, at); }

static int sync_with(const char *name, int file) {
    int (*next)(int) = dlsym(RTLD_NEXT, name);
    struct stat status, so_far;
    char link[32];
    if (!is_data(file, &status, link)) return next(file);
    fstat(journal, &so_far);
    usleep(SYNC_MICROS);
    int result = next(file);
    struct note note = {1, status.st_ino, so_far.st_size};
    if (!result) syscall(SYS_write, journal, &note, sizeof note);
    return result;
}

int fsync(int file) { return sync_with("fsync", file); }
int fdatasync(int file) { return sync_with("fdatasync", file); }
