/* Preloaded, it gives a process the oddities whose names are defined. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#ifdef NO_LINKS
int linkat(int from_folder, const char *from, int to_folder, const char *to, int flags) {
    errno = EPERM;
    return -1;
}
#endif

#ifdef NO_LOCKS
/* As on NFS with no lock daemon, where only a folder can be locked, and only against this machine. */
int flock(int file, int operation) {
    struct stat found;
    if (!fstat(file, &found) && S_ISDIR(found.st_mode)) return syscall(SYS_flock, file, operation);
    errno = ENOLCK;
    return -1;
}
#endif

#ifdef ONE_PROCESS_ID
int getpid(void) { return 2; }
#endif

#ifdef REMEMBERS_ABSENCE
/* As in an NFS client, a fence that was missing stays so until its folder is opened or written to. */
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;
static char absent[256];

int open64(const char *path, int flags, int mode) {
    int (*real)(const char *, int, int) = dlsym(RTLD_NEXT, "open64");
    const char *name = strstr(path, "/fences/");
    if (!name) return real(path, flags, mode);
    pthread_mutex_lock(&lock);
    if (flags & 0100) absent[0] = 0;
    int file = real(strcmp(name, absent) ? path : "", flags, mode);
    if (file < 0) strncpy(absent, name, sizeof absent - 1);
    pthread_mutex_unlock(&lock);
    return file;
}

DIR *opendir(const char *path) {
    DIR *(*real)(const char *) = dlsym(RTLD_NEXT, "opendir");
    pthread_mutex_lock(&lock);
    if (strstr(path, "/fences")) absent[0] = 0;
    pthread_mutex_unlock(&lock);
    return real(path);
}
#endif

#ifdef FILLS_AT
/* The disk is full from when such a file is to be made, after a manifest, until a workspace's file is deleted. */
static _Atomic int has_manifest, is_full;

int open64(const char *path, int flags, int mode) {
    int (*real)(const char *, int, int) = dlsym(RTLD_NEXT, "open64");
    if (flags & 0100 && strstr(path, "/manifests/")) has_manifest = 1;
    if (flags & 0100 && has_manifest && strstr(path, FILLS_AT)) is_full = 1;
    if (!(flags & 0100 && is_full)) return real(path, flags, mode);
    errno = ENOSPC;
    return -1;
}

int unlink(const char *path) {
    int (*real)(const char *) = dlsym(RTLD_NEXT, "unlink");
    if (is_full && strstr(path, "/workspaces/")) has_manifest = is_full = 0;
    return real(path);
}
#endif

#ifdef HOLDS_DELETIONS
/* The deletion of a leftover renames the file "hold" in that folder to "held", and waits until that has gone. */
int unlink(const char *path) {
    int (*real)(const char *) = dlsym(RTLD_NEXT, "unlink");
    if (strstr(path, "leftover")) {
        rename(HOLDS_DELETIONS "/hold", HOLDS_DELETIONS "/held");
        while (!access(HOLDS_DELETIONS "/held", F_OK)) usleep(1000);
    }
    return real(path);
}
#endif

#ifdef FAULTY_DISK
/* A process's disk for rows has the fault that the file $DISK_FAULTS/PID names, for as long as that exists. */
#include <fcntl.h>
#include <linux/aio_abi.h>

static char disk_fault(void) {
    char path[512], fault = 0;
    snprintf(path, sizeof path, "%s/%d", getenv("DISK_FAULTS"), getpid());
    int file = open(path, O_RDONLY);
    if (file >= 0 && (read(file, &fault, 1), close(file))) fault = 0;
    return fault;
}

long odd_syscall(long number, long a, long b, long c, long d, long e, long f) __asm__("syscall");
long odd_syscall(long number, long a, long b, long c, long d, long e, long f) {
    static long (*real)(long, ...);
    if (!real) real = dlsym(RTLD_NEXT, "syscall");
    char fault = number == SYS_io_submit || number == SYS_io_getevents ? disk_fault() : 0;
    while (fault == 's' && disk_fault() == 's') usleep(10000); /* stalled */
    if (number == SYS_io_submit && fault == 'b') return errno = EIO, -1; /* broken */
    if (number == SYS_io_submit && fault == 'f') { /* full */
        if ((*(struct iocb **)c)->aio_lio_opcode == IOCB_CMD_PWRITE) return errno = ENOSPC, -1;
        b = 1;
    }
    for (long at = 0; number == SYS_io_submit && fault == 'c' && at < b; at++) /* corrupt: each transfer goes astray */
        ((struct iocb **)c)[at]->aio_offset ^= 4096;
    return real(number, a, b, c, d, e, f);
}
#endif
