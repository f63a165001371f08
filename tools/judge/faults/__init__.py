"""The schedules: which faults strike, where and when. All strike and record by way of one `driver`."""

from judge.faults.ambushes import Ambushes
from judge.faults.backups import Backups
from judge.faults.damage import Damage
from judge.faults.driver import Driver
from judge.faults.failovers import Failovers
from judge.faults.outside import Outside
from judge.faults.runbook import Runbook
from judge.faults.singles import Singles
from judge.faults.storms import Storms
from judge.faults.volleys import Volleys

SCHEDULES: dict[str, type[Driver]] = {
    schedule.__name__.lower(): schedule
    for schedule in (Storms, Volleys, Singles, Failovers, Ambushes, Damage, Backups, Runbook, Outside)
}
