"""A revocation of which every record has gone."""

import shutil

from known_issues import expect_fixed, known_issue
from troubles import adder, error_of

import stepwise as sw
from harness import folders, inject
from stepwise._local import run_command


@known_issue("revocation_goes_with_its_last_record")
def test_a_user_stays_out_after_a_backup_is_put_back_for_a_new_cluster(tmp_path):
    data, store, backup = tmp_path / "data", tmp_path / "store", tmp_path / "backup"
    with sw.local(1, 1, tls=True, data=data, store=store) as cluster:
        session = cluster.session("own", user="mallory")
        adder(session).run()
        session.save()
    folders.copy(store, backup)
    with sw.local(1, 1, tls=True, data=data, store=store) as cluster:
        run_command("revoke", "mallory", "--data", data)
        assert isinstance(error_of(cluster.session, "own", user="mallory"), sw.Denied)
    for lost in (store, *data.glob("master*")):
        shutil.rmtree(lost)
    inject.put_back(store, backup)
    with sw.local(1, 1, tls=True, data=data, store=store) as cluster:
        expect_fixed(error_of(cluster.session, "own", user="mallory"), "the revoked user was let in")
