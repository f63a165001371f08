"""Another folder takes the place of a running cluster's store."""

import shutil
import signal

import pytest
import signals
from store_commands import odd_system, save, save_alone, settled
from troubles import error_of
from waiting import eventually

import stepwise as sw
from harness import folders


@pytest.mark.parametrize("is_recent", [False, True])
def test_a_backup_that_is_moved_into_place_loses_nothing_to_a_drop_that_is_under_way(tmp_path, is_recent):
    """A recent backup has the leader's fence, so a new workspace's manifest can be written there."""
    store, backup = tmp_path / "store", tmp_path / "backup"
    save_alone(store, "w", a=1)
    part = min(folders.parts(store))
    # They are not among the saves, so only the drop deletes them. That takes a few at a time.
    (many := part.parents[2] / "many").mkdir()
    for number in range(100):
        (many / f"leftover{number}-{part.name}").touch()
    count = len(folders.files(shutil.copytree(store, backup), "workspaces/**/*"))
    (tmp_path / "hold").touch()
    with odd_system(f'HOLDS_DELETIONS="{tmp_path}"'), sw.local(1, 1, store=store) as cluster:
        other = cluster.session("other")
        save(other, 1)
        if is_recent:
            shutil.rmtree(backup)
            count = len(folders.files(folders.copy(store, backup), "workspaces/w-*/many/*"))
        cluster.session("w").drop_workspace()
        eventually((tmp_path / "held").exists)
        store.rename(tmp_path / "aside")
        backup.rename(store)
        if is_recent:
            error_of(cluster.session, "newcomer")
        (tmp_path / "held").unlink()
        eventually(lambda: "gone back" in str(error_of(other.save, full=True)))
    assert len(folders.files(store, "workspaces/w-*/many/*" if is_recent else "workspaces/w-*/**/*")) == count


def test_a_whole_store_that_is_moved_is_still_swept(tmp_path):
    store = tmp_path / "store"
    with sw.local(1, 1, store=store) as cluster, cluster.session("w") as session:
        save(session, 1)
        signals.send(leader := cluster.leader().pid, signal.SIGSTOP)
        shutil.copytree(store.rename(tmp_path / "aside"), store)
        signals.send(leader, signal.SIGCONT)
        settled(session, lambda: save(session, 2))
        session.drop_workspace()
        eventually(lambda: not folders.parts(store))
