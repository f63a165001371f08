//! How the log, the store and the agents of a [`World`] answer the coordinator's effects.

use stepwise_protocol::coverage::{count_work, take_work};

use super::*;

impl World {
    pub(super) fn perform(&mut self, effect: Effect) {
        let machine_on =
            |connection| self.agents.iter().position(|agent| agent.connection == Some(connection));
        match effect {
            Effect::Reply(connection, call, mut outcome) => {
                self.largest_reply_bytes =
                    self.largest_reply_bytes.max(postcard::to_stdvec(&outcome).unwrap().len());
                stepwise_protocol::client::spell_out(&mut outcome);
                assert!(self.replies.insert((connection, call), outcome).is_none(), "answered twice");
            }
            Effect::Command(connection, command) => {
                machine_on(connection).into_iter().for_each(|machine| self.obey(machine, command.clone()));
            }
            Effect::Close(connection) => {
                self.closed.push(connection);
                machine_on(connection).into_iter().for_each(|machine| self.agents[machine].connection = None);
            }
            Effect::Propose(record) => match &mut self.stalled {
                Some(records) => records.push(record),
                None => {
                    self.inputs.push_back(Input::Applied(self.ledger.apply(&record)));
                    self.records.push(record);
                }
            },
            Effect::Confirm if self.is_slow_to_confirm => {}
            Effect::Confirm => self.inputs.extend(self.stalled.is_none().then_some(Input::Confirmed)),
            Effect::Plan(job) => {
                let planned = Input::Planned(self.with_leaves(job.run()));
                match &mut self.plans {
                    Some(held) => held.push(planned),
                    None => self.inputs.push_back(planned),
                }
            }
            Effect::Store(_, ref call) if self.holds(call) => self.held_calls.push(effect),
            Effect::Store(..) if self.store_is_hung => {}
            Effect::Store(id, call) => {
                let lists_all = matches!(&call, StoreCall::List(folder) if folder == MANIFESTS);
                let outcome = match call {
                    _ if self.store_is_down || self.store_calls_left == Some(0) => Err("it is down".into()),
                    StoreCall::Create(path, _) if self.store_is_full && !path.starts_with(FENCES) => {
                        Err("it is full".into())
                    }
                    StoreCall::Delete(_) if self.refuses_deletions => Err("access is denied".into()),
                    StoreCall::Get(path) | StoreCall::GetHistory(path)
                        if self.failing.is_some_and(|prefix| path.starts_with(prefix)) =>
                    {
                        Err("input/output error".into())
                    }
                    call => self.call_store(call),
                };
                match &mut self.listings {
                    Some(held) if lists_all => held.push(Input::Stored(id, outcome)),
                    _ => self.inputs.push_back(Input::Stored(id, outcome)),
                }
            }
            Effect::Resign => unreachable!("an election follows at once"),
        }
    }

    /// A job waits if any of its calls would.
    fn holds(&self, call: &StoreCall) -> bool {
        let before = take_work();
        let calls = if let StoreCall::Job(job) = call { job.calls() } else { Vec::new() };
        take_work();
        count_work(before as usize);
        calls.iter().chain([call]).any(self.holds_call)
    }

    fn call_store(&mut self, call: StoreCall) -> Result<StoreOutput, String> {
        // The store sees only the calls that a job makes.
        if !matches!(call, StoreCall::Job(_)) {
            if let Some(left) = &mut self.store_calls_left {
                *left = left.checked_sub(1).ok_or("it is down")?;
            }
            self.before_store_call.iter_mut().for_each(|hook| hook(&call, &mut self.store));
        }
        Ok(match call {
            StoreCall::Identify(_) | StoreCall::ReadIdentity => {
                StoreOutput::Identified(Some(backups::identity_of(&self.store)))
            }
            _ if !self.is_in_leaders_life() => return Err("it is in another life".into()),
            StoreCall::Create(path, _) if self.store.contains_key(&path) => StoreOutput::Created(false),
            StoreCall::Create(path, bytes) => StoreOutput::Created(self.store.insert(path, bytes).is_none()),
            StoreCall::WritePart(path, piece) => {
                let Rows::Range(span) = piece.rows else { panic!("an initializer is whole") };
                StoreOutput::Written(self.write_part(path, span, 1000))
            }
            StoreCall::RewritePart(part, _) => {
                self.store.insert(part.path, Vec::new());
                StoreOutput::Created(true)
            }
            StoreCall::Get(path) | StoreCall::GetHistory(path)
                if self.unreadable.is_some_and(|prefix| path.starts_with(prefix)) =>
            {
                StoreOutput::Unreadable("it is too large".into())
            }
            StoreCall::Get(path) => StoreOutput::Got(self.store.get(&path).cloned()),
            StoreCall::GetHistory(path) => {
                // The driver does this on other threads, so it is none of the leader's work.
                let (before, file) = (take_work(), StoreOutput::Got(self.store.get(&path).cloned()));
                let history = file.into_history();
                take_work();
                count_work(before as usize);
                history
            }
            StoreCall::ListAllLives(prefix) => {
                let paths = self.store.keys().filter(|path| path.starts_with(&prefix));
                StoreOutput::Listed(paths.map(|path| self.ledger.file_of(path)).collect())
            }
            StoreCall::List(folder) => StoreOutput::Listed(
                self.store
                    .range(folder.clone()..)
                    .map(|(path, _)| path)
                    .take_while(|path| path.starts_with(&folder))
                    .cloned()
                    .collect(),
            ),
            StoreCall::ListFolders(folder) => {
                let names = self.store.keys().filter_map(|path| path.strip_prefix(&folder)?.split_once('/'));
                let folders: BTreeSet<_> = names.map(|(name, _)| format!("{folder}{name}/")).collect();
                StoreOutput::Listed(folders.into_iter().collect())
            }
            StoreCall::Job(job) => {
                let before = take_work();
                let answers: Result<_, _> =
                    job.calls().into_iter().map(|call| self.call_store(call)).collect();
                let answer = job.finish(answers?);
                take_work();
                count_work(before as usize);
                answer
            }
            StoreCall::Delete(paths) => {
                paths.iter().for_each(|path| drop(self.store.remove(path)));
                StoreOutput::Deleted
            }
        })
    }

    fn write_part(&mut self, path: String, span: std::ops::Range<usize>, bytes: u64) -> Part {
        self.store.insert(path.clone(), Vec::new());
        Part { path, span, bytes, checksum: 0 }
    }

    fn obey(&mut self, machine: usize, command: Command) {
        self.agents[machine].commands += 1;
        match command {
            _ if self.agents[machine].is_deaf => {}
            Command::Enter(NewEpoch { workspace, epoch, shards }) => {
                let agent = &mut self.agents[machine];
                let is_wanted = |(owner, id): &(WorkspaceId, ShardId), versions: &mut BTreeSet<Version>| {
                    *owner != workspace
                        || shards
                            .iter()
                            .any(|(_, charge)| charge.shard == *id && versions.contains(&charge.version))
                };
                agent.versions.retain(is_wanted);
                let missing = shards
                    .iter()
                    .map(|(_, charge)| charge.shard)
                    .filter(|id| !agent.versions.contains_key(&(workspace, *id)));
                let (incarnation, missing) = (Incarnation(agent.life), missing.collect());
                self.queue_report(machine, Report::Entered(workspace, epoch));
                if !self.agents[machine].is_slow_to_enter {
                    self.queue_report(
                        machine,
                        Report::Holding { task: 0, incarnation, workspace, epoch, missing },
                    );
                }
            }
            Command::Abort(abort) => {
                for (_, versions) in
                    self.agents[machine].versions.iter_mut().filter(|(it, _)| it.0 == abort.last.workspace)
                {
                    versions.retain(|&version| !abort.undoes(version));
                }
                self.queue_report(machine, Report::Aborted(abort.last.workspace, abort.last.epoch));
                self.agents[machine].last_abort = Some(abort);
            }
            Command::Welcome(welcome) => {
                let agent = &mut self.agents[machine];
                if agent.cluster.replace(welcome.cluster) == Some(welcome.cluster) {
                    let change_counts = agent.change_counts.clone().into_iter().collect();
                    self.queue_report(machine, Report::Progress(Vec::new(), change_counts));
                } else {
                    agent.change_counts.clear();
                }
                std::mem::take(&mut self.agents[machine].news)
                    .into_iter()
                    .for_each(|it| self.queue_report(machine, it));
            }
            Command::Witness(workspace, change_count) => {
                self.agents[machine].change_counts.insert(workspace, change_count);
                self.queue_report(machine, Report::Witnessed(workspace, change_count));
            }
            Command::Remember(memo) => self.agents[machine].memo = Some(memo),
            Command::GrantUpload(grant) => _ = self.agents[machine].leases.insert(grant.id, grant.lease),
            Command::Padding(_) if self.agents[machine].has_thin_link => {
                self.agents[machine].is_behind_padding = true
            }
            Command::Padding(bytes) => match &mut self.agents[machine].padding {
                Some(waiting) => waiting.push(bytes),
                None => self.queue_report(machine, Report::Padding(bytes)),
            },
            Command::Ping if self.agents[machine].is_behind_padding => {}
            Command::Ping => self.queue_report(machine, Report::Alive),
            Command::ForgetWorkspace(workspace) => {
                self.agents[machine].change_counts.remove(&workspace);
            }
            Command::Uninstall(_, plan) => _ = self.agents[machine].plans.remove(&plan),
            Command::Install(install) => {
                self.agents[machine].plans.insert(install.id);
                if !self.agents[machine].is_slow_to_install {
                    self.queue_report(machine, Report::Installed(install.id));
                }
                let mut part =
                    MachinePlan { peers: self.agents[machine].peers.clone(), ..MachinePlan::default() };
                match install.plan {
                    InstalledPart::Whole(whole) => part.clone_from(&whole),
                    InstalledPart::Kept(_) => unreachable!("these agents keep no plan"),
                    InstalledPart::Patched(_, takeovers) => {
                        takeovers.iter().for_each(|it| it.readdress(&mut part))
                    }
                }
                self.agents[machine].peers = part.peers;
            }
            Command::Launch(launch, _) => match &mut self.launches {
                Some(launches) => launches.push_back(launch),
                None => self.queue_staged(&launch),
            },
            Command::Ready => self.agents[machine].is_ready = true,
            Command::Preload(order) => self.preloads.push((machine, order)),
            Command::Shutdown => self.agents[machine].is_released = true,
            Command::Chore(order) => match (&mut self.saves, &mut self.loads, &order.chore) {
                (Some(held), _, Chore::Save { .. })
                | (_, Some(held), Chore::Load(_) | Chore::LoadSuccessor(_) | Chore::Import(_)) => {
                    held.push((machine, order))
                }
                (.., Chore::Verify(_)) if self.loses_verifications => {}
                (.., Chore::Copy(_)) if self.holds_copies => {}
                (.., Chore::Copy(_)) if self.agents[machine].passes.is_some() => {
                    self.agents[machine].passes.get_or_insert_default().push(order)
                }
                _ => self.chore(machine, order),
            },
            _ => {}
        }
    }

    pub fn chore(&mut self, machine: usize, order: ChoreOrder) {
        self.chores.push(order.clone());
        let is_in_other_life = order.store.is_some_and(|it| it != backups::identity_of(&self.store));
        let ChoreOrder { id, workspace, shard, version, chore, .. } = order;
        let outcome = match chore {
            Chore::Load(ref recipe) if is_in_other_life && parts_of(recipe).next().is_some() => {
                Err(ChoreError::Store("it is in another life".into()))
            }
            Chore::Save(_) | Chore::Verify(_) | Chore::Import(_) if is_in_other_life => {
                Err(ChoreError::Store("it is in another life".into()))
            }
            Chore::Copy(ref pass) if pass.is_last && self.fails_last_passes => Err(ChoreError::Gone),
            Chore::Load(ref recipe) | Chore::LoadSuccessor(ref recipe)
                if let Some(part) = parts_of(recipe).find(|part| !self.store.contains_key(&part.path)) =>
            {
                Err(ChoreError::Damaged(format!("{} is missing", part.path)))
            }
            Chore::LoadSuccessor(_) => {
                self.agents[machine].versions.entry((workspace, shard)).or_default().insert(version);
                Ok(ChoreOutput::Loaded)
            }
            Chore::Load(_) => {
                self.agents[machine].versions.insert((workspace, shard), [version].into());
                Ok(ChoreOutput::Loaded)
            }
            Chore::Save { .. } if self.store_is_down => Err(ChoreError::Store("it is down".into())),
            // Every row has changed, and one more than is required is compacted.
            Chore::Save(SaveOrder {
                folder, prefix, required: mut rewritten, oldest_first, since, ..
            }) => {
                let ranges = || rewritten.iter().chain(&oldest_first).map(|range| &range.rows);
                let span =
                    ranges().map(|it| it.start).min().unwrap()..ranges().map(|it| it.end).max().unwrap();
                let oldest = oldest_first.into_iter().next();
                rewritten.extend(
                    oldest.map(|it| stepwise_protocol::Rewrite {
                        rows: it.rows.start..it.rows.start + 1,
                        ..it
                    }),
                );
                rewritten.sort_by_key(|range| range.rows.start);
                Ok(ChoreOutput::Saved {
                    parts: vec![self.write_part(folder + &prefix, span, 1000)],
                    rewritten,
                    since,
                })
            }
            Chore::Copy(pass) => {
                self.agents[machine]
                    .versions
                    .extend(pass.is_last.then(|| ((workspace, shard), [version].into())));
                Ok(ChoreOutput::Copied)
            }
            // A sound part is empty here.
            Chore::Verify(part) if self.store.get(&part.path).is_some_and(|file| !file.is_empty()) => {
                Err(ChoreError::Damaged(format!("{} is damaged", part.path)))
            }
            Chore::Verify(part) if self.store.contains_key(&part.path) => Ok(ChoreOutput::Verified),
            Chore::Verify(part) => Err(ChoreError::Missing(format!("{} is missing", part.path))),
            Chore::Import(order) => {
                let part = self.write_part(order.prefix + "0", order.rows, 1000);
                Ok(ChoreOutput::Imported { parts: vec![part], stamp: None })
            }
            Chore::Preload(_) | Chore::CancelPreload => unreachable!("it has a command of its own"),
            Chore::CancelImport(_) | Chore::CloseStream(_) | Chore::CancelSave | Chore::ShareStore(_) => {
                return;
            }
            Chore::Read(_) | Chore::Deposit(_) if self.crowded_reads > 0 => {
                self.crowded_reads -= 1;
                Err(ChoreError::Crowded)
            }
            // Each row holds a hundred times the step that wrote it, plus its id.
            Chore::Read(rows) | Chore::Deposit(rows) => {
                let ids = match rows {
                    Rows::Range(rows) => rows.map(|row| row as i64).collect(),
                    Rows::Listed(ids) => ids.values::<i64>().to_vec(),
                };
                let values: Vec<_> = ids.iter().map(|id| 100 * version.ticket.0 as i64 + id).collect();
                Ok(ChoreOutput::Rows(Tensor::from_slice(&[values.len()], &values).unwrap()))
            }
        };
        self.queue_report(machine, Report::Chore(id, outcome));
    }
}

fn parts_of(recipe: &Recipe) -> impl Iterator<Item = &Part> {
    let first = &recipe.source.parts;
    first.iter().chain(&recipe.saved)
}
