"""An open bug in a task's limit of memory."""

import re
from pathlib import Path

from known_issues import expect_fixed, known_issue
from troubles import error_of

import stepwise as sw


@known_issue("safetensors_header_takes_a_task_past_its_memory")
def test_a_files_long_header_does_not_take_a_task_past_its_memory(tmp_path):
    def peak_mib():
        return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{task.pid}/status").read_text())[1]) >> 10

    entry = b'"%070d":{"dtype":"F32","shape":[0],"data_offsets":[4,4]},'
    empty = b"".join(entry % index for index in range(260_000))
    header = b'{%s"w":{"dtype":"F32","shape":[1],"data_offsets":[0,4]}}' % empty
    (file := tmp_path / "w.safetensors").write_bytes(len(header).to_bytes(8, "little") + header + bytes(4))
    with sw.local(1, 0, parameter_memory="64MiB", read_roots=tmp_path) as cluster:
        [task] = cluster.nodes("parameter")
        before = peak_mib()
        error = error_of(
            cluster.session().read, sw.Graph().variable("w", (1,), init=sw.init.from_file(file, "w"))
        )
        grown = peak_mib() - before
    file.unlink()
    expect_fixed(grown <= 64, f"the task grew by {grown} MiB, and the call gave {error!r:.200}")
