//! Chooses the hosts of [posts](stepwise_program::MachineId::post).

use stepwise_graph::TaskKind;
use stepwise_program::{Backup, Cover, MachineId};

use super::parts::Parts;
use crate::{Cluster, Costs};

/// Each post's home, and then its spare. The spares are the steadiest machines that are no homes, and the least steady home has the best.
pub(crate) fn choose_spares(
    cover: Cover,
    Parts(parts): &Parts,
    cluster: &Cluster,
    costs: &Costs,
) -> Vec<Backup> {
    let unsteadiness = |machine: &MachineId| costs.unsteadiness(machine.home()).to_bits();
    let computes = |machine: &MachineId| {
        cluster.tasks.iter().any(|task| task.id.machine == *machine && task.spec.kind == TaskKind::Compute)
    };
    let (mut posts, mut spares): (Vec<_>, Vec<_>) = parts.keys().copied().partition(|it| it.is_post());
    posts.sort_by_key(unsteadiness);
    spares.extend(posts.iter().map(|post| post.home()).filter(|home| !parts.contains_key(home)));
    spares.retain(computes);
    spares.sort_by_key(|it| (costs.measure(*it).is_late(), parts.contains_key(&it.post()), unsteadiness(it)));
    let mut backups = Vec::new();
    for &part in posts.iter().rev() {
        backups.push(Backup { part, host: part.home(), is_always_awake: false });
        if let Some(at) = spares.iter().position(|&spare| spare != part.home()) {
            let host = spares.remove(at);
            spares.push(host);
            backups.push(Backup { part, host, is_always_awake: cover == Cover::Pairs });
        }
    }
    backups.sort_by_key(|backup| backup.part);
    backups
}
