"""The hung folders of some workspaces fail no other's saves."""

import subprocess
import time

from troubles import adder, error_of

import stepwise as sw

HUNG_FOLDER = """
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

#define AT_FDCWD -100

int open64(const char *path, int flags, int mode) {
    while (strstr(path, "workspaces/hung") && !access(getenv("FOLDER_HANGS"), F_OK)) sleep(1);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""


def test_saves_go_on_beside_other_users_hung_folders(tmp_path, monkeypatch):
    library, flag, g = tmp_path / "hung.so", tmp_path / "hangs", sw.Graph()
    compiler = ["cc", "-shared", "-fPIC", "-xc", "-o", library, "-"]
    subprocess.run(compiler, input=HUNG_FOLDER, text=True, check=True)
    monkeypatch.setenv("LD_PRELOAD", str(library))
    monkeypatch.setenv("FOLDER_HANGS", str(flag))
    with sw.local(1, 1, tls=True) as cluster:
        updates = [g.variable(f"v{index}", (64,)).add(1) for index in range(100)]
        hung = [cluster.session(f"hung{it}", user=f"user{it}").compile(updates=updates) for it in range(4)]
        step = adder(cluster.session("sound", user="grace"))
        for it in *hung, step:
            it.run()
        flag.touch()
        saves, began = {}, time.monotonic()
        while (seconds := time.monotonic() - began) < 60:
            saves |= {it: it.session.start_save() for it in hung if it not in saves or saves[it].done()}
            error = error_of(step.run) or error_of(step.session.save)
            assert not error, f"after {seconds:.0f} s: {error!r}"
            time.sleep(0.5)
