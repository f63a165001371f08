"""What a launch keeps in its data folder."""

import os
import subprocess

import pytest
from test_launcher import launch

import stepwise as sw
from stepwise._local import executable

SRUN = '#!/bin/sh\nwhile [ "${1#--}" != "$1" ]; do shift; done\nSLURMD_NODENAME=127.0.0.1 exec "$@"\n'


def test_only_its_user_can_read_where_a_launchs_store_is(tmp_path):
    for name, text in {"srun": SRUN, "scontrol": "#!/bin/sh\n"}.items():
        (tmp_path / name).write_text(text)
        (tmp_path / name).chmod(0o755)
    data, store = tmp_path / "data", tmp_path / "stands-for-a-url-with-a-secret"
    line = [executable(), "launch", "slurm", "--parameter-tasks=1", "--compute-tasks=1"]
    line += [f"--data={data}", f"--store={store}", "--", "true"]
    env = os.environ | {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    subprocess.run(line, env=env, umask=0o022, check=True)
    record = data / "launch.json"
    assert store.name in record.read_text()
    assert not record.stat().st_mode & data.stat().st_mode & 0o044, "every account can read the record"


def test_a_local_cluster_refuses_the_logs_of_a_launch(tmp_path):
    launch(tmp_path).close()
    with pytest.raises(sw.LaunchError, match="stepwise launch"):
        sw.local(data=tmp_path)
    assert not (tmp_path / "cluster.json").exists()
