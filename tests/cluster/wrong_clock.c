/* Preloaded, this moves the time of day by as many seconds as the symbolic link $CLOCK_OFFSET names. */

#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    char offset[32] = {0};
    int outcome = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME && readlink(getenv("CLOCK_OFFSET"), offset, sizeof offset - 1) > 0) {
        time->tv_sec += atol(offset);
    }
    return outcome;
}
