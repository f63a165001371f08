"""The dashboard in a real browser, on a real cluster."""

import os
import re
import signal

import pytest
from playwright.sync_api import expect, sync_playwright
from waiting import PATIENCE_SECONDS
from watched import compile_training, gateway, tool, training

import stepwise as sw

QUIET = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]
NONZERO = re.compile(r"^[1-9]")
expect.set_options(timeout=1000 * PATIENCE_SECONDS)


@pytest.fixture(scope="module")
def browser():
    chromium = tool("chromium")
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium, args=QUIET)


@pytest.fixture
def page(browser):
    """Fails its test on any error in a script, or any request to a second host."""
    page, errors, hosts = browser.new_page(viewport={"width": 1400, "height": 1800}), [], set()
    page.set_default_timeout(1000 * PATIENCE_SECONDS)
    page.on("pageerror", lambda error: errors.append(error))
    page.on("console", lambda line: "Content Security Policy" in line.text and errors.append(line.text))
    page.on("request", lambda request: hosts.add(request.url.split("/")[2]))
    yield page
    page.close()
    assert not errors
    assert len(hosts) == 1


def test_it_answers_its_four_questions_while_a_machine_and_then_the_leader_die(page):
    with (
        sw.local(2, 4, machines=4, masters=3, tls=True, spares=1, shard_grace=2) as cluster,
        training(cluster, "night"),
        gateway(cluster) as url,
    ):
        page.goto(url)
        expect(page.locator(".figure.rate b")).to_have_text(NONZERO)
        expect(page.locator(".figure.latency b")).to_contain_text("s")
        expect(page.locator(".figure.saved b")).to_have_text("never")
        for goal, verdict in (("1000000", "Behind"), ("1", "On schedule")):
            page.fill("#goal", goal)
            page.press("#goal", "Enter")
            expect(page.locator("#verdict")).to_have_text(verdict)
        expect(page.locator(".tile")).to_have_count(5)
        expect(page.locator(".parts")).to_contain_text("table")
        expect(page.locator(".traffic h3")).to_contain_text(re.compile(r"· [1-9][\d.]* \w*B a step"))

        page.click("#trace")
        expect(page.locator(".stop", has_text="parameter-").first).to_be_visible()
        expect(page.locator(".phases")).to_contain_text("shards have written")
        expect(page.locator(".time").first).to_contain_text(re.compile(r"waiting[\d.]+%"))
        page.locator(".lanes canvas").click(position={"x": 200, "y": 5})
        expect(page.locator(".lanes h3")).to_contain_text("All machines")

        with cluster.session("night") as other:
            other.save()
        expect(page.locator(".figure.saved b")).to_contain_text("ago")
        expect(page.locator(".figure.saved")).to_contain_text(re.compile(r"\d\d steps since"))
        machines = cluster.status()["machines"]
        victim = max(machines, key=lambda machine: sum(task["shard_bytes"] for task in machine["tasks"]))
        os.kill(victim["pid"], signal.SIGKILL)
        page.get_by_label(f"{victim['name']}: down").click()
        expect(page.locator("#closeup tr", has_text=victim["tasks"][0]["name"])).to_contain_text("down")
        expect(page.locator(".figure.lost b")).to_have_text(NONZERO)
        expect(page.locator("#slowest")).to_contain_text(victim["name"])
        expect(page.locator("#verdict")).to_have_text("On schedule")

        history = "fetch('api/history?workspace=night').then((answer) => answer.json())"
        leader, rolled_back = cluster.leader(), page.evaluate(history)[-1]["time"]
        os.kill(leader.pid, signal.SIGKILL)
        expect(page.locator("#leader")).to_contain_text(cluster.leader().address)
        expect(page.locator(".figure.step b")).not_to_have_text(page.inner_text(".figure.step b"))
        expect(page.locator("#verdict")).to_have_text("On schedule")
        expect(page.locator(".figure.saved b")).to_contain_text("ago")
        assert any(point["time"] < rolled_back for point in page.evaluate(history))

        successor = cluster.leader()
        os.kill(successor.pid, signal.SIGKILL)
        expect(page.locator("#notice")).to_contain_text("No leader")
        # With no quorum to learn from, masters resume only once all of them have compared logs.
        cluster.restart(leader)
        cluster.restart(successor)
        expect(page.locator("#notice")).to_be_hidden()
        expect(page.locator("#verdict")).to_have_text("On schedule")


def test_a_master_without_tls_serves_it_directly_and_names_are_never_markup(page):
    name = '<img src=x onerror="alert(1)"> & more'
    with sw.local(2, 2) as cluster, cluster.session(name) as session, cluster.session("other"):
        compile_training(session).run()
        page.goto(f"http://{cluster.address}/")
        page.locator("#workspaces").get_by_role("button", name=name).click()
        expect(page.locator(".figure.step b")).to_have_text("1")
        expect(page.locator("#verdict")).to_have_text("Idle")
        assert page.locator("main img").count() == 0
        cluster.close()
        expect(page.locator("#notice")).to_contain_text("cannot be reached")


@pytest.mark.filterwarnings("ignore:fit skipped")
def test_it_plots_fetched_scalars_and_shows_failed_and_skipped_steps(page):
    with sw.local(1, 1) as cluster, cluster.session("night") as session, gateway(cluster) as url:
        g = sw.Graph()
        x = g.input("x", ())
        loss = g.variable("w", ()) * x + 7
        step = session.compile({"auc": x + 0.5, "loss": loss}, sw.optim.SGD(0).minimize(loss))
        page.goto(url)
        expect(page.locator(".figure.failed b")).to_have_text("0")
        sw.fit(step, [{"x": 0}, {"x": float("nan")}, {"x": 0}], skip_nonfinite=True)
        expect(page.locator("#scalars figcaption")).to_have_text(["loss", "auc"])
        expect(page.locator(".figure.failed b")).to_have_text("1")
        expect(page.locator(".figure.failed")).to_contain_text(re.compile("1 skipped.*'w'.*not finite"))
        points = page.evaluate("fetch('api/history?workspace=night').then((answer) => answer.json())")
        assert {"loss": 7, "auc": 0.5} in [point["scalars"] for point in points]
        assert "epoch" not in page.locator("#schedule").inner_text()
