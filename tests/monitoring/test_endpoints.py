"""Metrics, health checks and logs, and who may see them."""

import json
import os
import re
import signal
import subprocess

import pytest
from waiting import eventually
from watched import ROOT, compile_training, fetch, gateway, tool

import stepwise as sw
from stepwise._local import executable

AWKWARD = 'a "night"\\\n'


@pytest.fixture(scope="module")
def cluster():
    with sw.local(2, 2, machines=2, tls=True) as cluster:
        with cluster.session(AWKWARD) as session, cluster.session("night"):
            step = compile_training(session)
            for _ in range(7):
                step.run()
            session.save()
        yield cluster


def promtool(*words, text=None):
    done = subprocess.run([tool("promtool"), *words], input=text, text=True, capture_output=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_metrics_are_right_pass_promtool_and_cover_the_example_alerts(cluster):
    with gateway(cluster) as url:
        eventually(lambda: "stepwise_checkpoint_age_seconds{" in fetch(url + "metrics")[1])
        text = fetch(url + "metrics")[1]
    labels = '{workspace="a \\"night\\"\\\\\\n"}'
    for sample in ("steps_committed_total", "step", "step_latency_seconds_count"):
        assert f"stepwise_{sample}{labels} 7\n" in text
    assert len(re.findall(r"^stepwise_machine_up\{.*\} 1$", text, re.MULTILINE)) == 2
    alerts = (ROOT / "deploy/prometheus/alerts.yml").read_text()
    assert set(re.findall(r"(?<!:)\bstepwise_\w+", alerts)) <= set(re.findall(r"stepwise_\w+", text))
    promtool("check", "metrics", text=text)


def test_the_example_alerts_fire_when_they_should():
    promtool("check", "config", "--syntax-only", ROOT / "deploy/prometheus/prometheus.yml")
    promtool("test", "rules", ROOT / "tests/monitoring/alerts_test.yml")


def test_a_user_sees_only_the_workspaces_that_they_may_open(cluster):
    subprocess.run([executable(), "credentials", cluster.data / "credentials", "--user=eve"], check=True)
    with gateway(cluster) as owner, gateway(cluster, cluster.data / "credentials/users/eve") as eve:
        eventually(lambda: fetch(owner + "api/history?workspace=night")[0] == 200)
        assert json.loads(fetch(eve + "api/overview")[1])["workspaces"] == []
        assert "night" not in fetch(eve + "metrics")[1]
        for method, what in (("GET", "history"), ("GET", "plans"), ("POST", "trace")):
            assert fetch(f"{eve}api/{what}?workspace=night", method, **{"X-Stepwise": "1"})[0] == 403
        with cluster.session("night") as session:
            session.share(["eve"])
        assert fetch(eve + "api/plans?workspace=night")[0] == 200
        seen = eventually(lambda: json.loads(fetch(eve + "api/overview")[1])["workspaces"])
        assert [workspace["status"]["name"] for workspace in seen] == ["night"]


def test_without_a_certificate_or_the_gateways_secret_there_is_only_health(cluster):
    eventually(lambda: fetch(f"http://{cluster.address}/readyz")[0] == 200)
    assert fetch(f"http://{cluster.address}/healthz")[0] == 200
    with gateway(cluster) as url:
        bare = url.rsplit("/", 2)[0]
        for site in (f"http://{cluster.address}", bare, f"{bare}/{'0' * 32}"):
            assert {fetch(f"{site}/{path}")[0] for path in ("", "metrics", "api/overview")} == {403}


def test_other_sites_pages_cannot_use_a_cluster_without_tls():
    with sw.local(1, 1) as cluster, cluster.session("night"):
        site = f"http://{cluster.address}"
        assert fetch(f"{site}/api/overview")[0] == 200
        assert fetch(f"{site}/api/overview", Host="elsewhere.invalid:7400")[0] == 403
        assert fetch(f"{site}/api/trace?workspace=night", "POST")[0] == 404


def test_a_master_with_no_quorum_is_alive_but_not_ready_and_reports_nothing_old():
    with sw.local(1, 1, masters=3) as cluster:
        survivor, *others = cluster.nodes("master")
        site = f"http://{survivor.address}"
        eventually(lambda: "stepwise_machine_up{" in fetch(f"{site}/metrics")[1])
        for master in others:
            os.kill(master.pid, signal.SIGKILL)
        # It may stop being ready a little sooner, for another reason: that it does not vote.
        eventually(lambda: fetch(f"{site}/readyz") == (503, "no leader answers\n"))
        assert fetch(f"{site}/healthz")[0] == 200
        text = fetch(f"{site}/metrics")[1]
        assert "stepwise_has_leader 0" in text and "stepwise_machine_up" not in text


def test_json_logs_carry_workspace_epoch_and_step(monkeypatch):
    monkeypatch.setenv("STEPWISE_LOG_FORMAT", "json")
    with sw.local(2, 2) as cluster, cluster.session("night") as session:
        last = compile_training(session).run().step
        session.save()
        events = [json.loads(line) for line in cluster.leader().log.read_text().splitlines()]
        epoch = cluster.status()["workspaces"][0]["epoch"]
    (saved,) = (event for event in events if event["message"] == "wrote a checkpoint")
    assert (saved["workspace"], saved["epoch"], saved["step"]) == ("night", epoch, last)
