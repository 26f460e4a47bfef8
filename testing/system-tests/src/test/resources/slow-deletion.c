/* Holds `landfall dev` up once it has renamed its folder to delete it, for longer than its store takes to notice. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

int rename(const char *from, const char *to) {
    int result = renameat(AT_FDCWD, from, AT_FDCWD, to);
    if (result == 0 && strstr(to, ".deleted")) {
        sleep(8);
    }
    return result;
}
