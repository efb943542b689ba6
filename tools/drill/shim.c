/* Preloaded into one process. Its DRILL_NTH call on a path under DRILL_ROOT fails with EIO, or
 * kills it if DRILL_KILL is set. That uses up the file DRILL_TICKET, without which nothing fails. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#define REAL(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static int fails(const char *call, int fd, const char *path) {
    static long calls;
    char link[40], dir[4096] = {0};
    const char *root = getenv("DRILL_ROOT"), *ticket = getenv("DRILL_TICKET");
    if (!root || !ticket) return 0;
    if (!path) path = "";
    if (*path != '/') {
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        if (readlink(link, dir, sizeof dir - 1) < 0) return 0;
    }
    if (strncmp(*dir ? dir : path, root, strlen(root))) return 0;
    if (__sync_add_and_fetch(&calls, 1) != atol(getenv("DRILL_NTH"))) return 0;
    if (REAL(unlink)(ticket)) return 0;
    dprintf(2, "drill: the fault hit %s of %s%s\n", call, dir, path);
    if (getenv("DRILL_KILL")) kill(getpid(), SIGKILL);
    errno = EIO;
    return 1;
}

#define FALLIBLE(type, failure, name, parameters, arguments, fd, path) \
    type name parameters { return fails(#name, fd, path) ? failure : REAL(name) arguments; }

FALLIBLE(int, -1, stat64, (const char *p, struct stat64 *s), (p, s), -1, p)
FALLIBLE(int, -1, lstat64, (const char *p, struct stat64 *s), (p, s), -1, p)
FALLIBLE(int, -1, statx, (int d, const char *p, int f, unsigned m, struct statx *s), (d, p, f, m, s), d, p)
FALLIBLE(DIR *, NULL, opendir, (const char *p), (p), -1, p)
FALLIBLE(int, -1, mkdir, (const char *p, mode_t m), (p, m), -1, p)
FALLIBLE(int, -1, rename, (const char *a, const char *b), (a, b), -1, b)
FALLIBLE(int, -1, unlink, (const char *p), (p), -1, p)
FALLIBLE(int, -1, fsync, (int d), (d), d, "")
FALLIBLE(int, -1, fdatasync, (int d), (d), d, "")
FALLIBLE(ssize_t, -1, read, (int d, void *b, size_t n), (d, b, n), d, "")
FALLIBLE(ssize_t, -1, pread64, (int d, void *b, size_t n, off64_t at), (d, b, n, at), d, "")
FALLIBLE(ssize_t, -1, pwrite64, (int d, const void *b, size_t n, off64_t at), (d, b, n, at), d, "")

int open64(const char *path, int flags, ...) {
    va_list more;
    va_start(more, flags);
    int mode = flags & O_CREAT ? va_arg(more, int) : 0;
    va_end(more);
    return fails("open64", -1, path) ? -1 : REAL(open64)(path, flags, mode);
}
