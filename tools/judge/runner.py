"""Any workloads under any faults, and the verdict on their record."""

from collections import Counter, defaultdict
from pathlib import Path
from typing import Any

from judge.checks.checker import check_workload
from judge.checks.fault_log import FaultLog
from judge.checks.site import SiteRules
from judge.faults import SCHEDULES
from judge.options import Options
from judge.record import Record, pack
from judge.scenarios import ON_S3, SCENARIOS
from judge.scenarios.stage import Stage
from judge.site import Site
from judge.workload import working
from judge.workloads import WORKLOADS


def options_for(workloads: list[str], **given: Any) -> Options:
    """What is given comes first, then what follows from that, and then the first workload's defaults."""
    if given.get("faults") in SCENARIOS:
        workloads = list(dict.fromkeys(["chains", *workloads]))
    implied = {"seconds": 0} if given.get("least_faults") else {}
    given |= {"copies": 2} if given.get("survivable") else {}
    given |= {"s3": True} if given.get("faults") in ON_S3 else {}
    implied |= {"faults": "outside", "links": False, "s3": False} if given.get("connect") else {}
    return Options(workloads, **WORKLOADS[workloads[0]].defaults | implied | given)


def run(folder: Path, options: Options) -> None:
    """Makes a record in an empty folder."""
    if options.faults in SCENARIOS:
        with (stage := Stage(folder, options)).running():
            SCENARIOS[options.faults](stage)
        return
    kinds = [WORKLOADS[name] for name in options.workloads]
    with (site := Site(folder, options)).running():
        site.open_cluster(kinds[0].layout(options))
        workloads = [kind(site) for kind in kinds]
        faults = SCHEDULES[options.faults](site, workloads)
        with working(site, workloads):
            faults.run()
        faults.survey()
    for name in options.workloads if options.connect else ():
        pack(folder / name)


def check(record: Record) -> tuple[dict[str, list[str]], dict[str, Any]]:
    """The violations by rule, and enough of a summary to see that each rule had something to judge."""
    faults = FaultLog(record.options, record.site)
    everyone = [call for calls in record.calls.values() for call in calls]
    models = {name: WORKLOADS[name].model(record.options, it, faults) for name, it in record.calls.items()}
    site, violations, cases = SiteRules(record.options, everyone, faults), defaultdict(list), Counter[str]()
    site.run()
    for model in models.values():
        check_workload(model)
    for rules in (site, *models.values()):
        cases += rules.cases
        for rule, found in rules.violations.items():
            violations[rule] += found
    summaries = {name: rules.summary() for name, rules in models.items()}
    longest = round(max(it.longest_wait for it in models.values()), 2)
    return dict(violations), {**site.summary(), **summaries, "cases": cases, "longest_wait_seconds": longest}
