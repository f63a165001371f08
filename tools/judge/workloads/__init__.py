"""The workloads. Each has its own clients and its own model, so a mistake in one is not a mistake in all."""

from judge.workload import Workload
from judge.workloads.accounts import Accounts
from judge.workloads.bulk import Bulk
from judge.workloads.chains import Chains
from judge.workloads.clerks import Clerks
from judge.workloads.delayed import Delayed
from judge.workloads.lossless import Lossless
from judge.workloads.mixed import Mixed
from judge.workloads.nights import Nights
from judge.workloads.tickets import Tickets
from judge.workloads.turnover import Turnover

WORKLOADS: dict[str, type[Workload]] = {
    it.name: it
    for it in (Accounts, Tickets, Lossless, Clerks, Mixed, Turnover, Nights, Bulk, Delayed, Chains)
}
