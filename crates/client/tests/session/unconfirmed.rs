//! A call is refused outright only if no attempt at it may have taken effect.

use stepwise_client::session::{Identity, Limits, Session};
use stepwise_graph::{Graph, Initializer, Step, Variable};
use stepwise_program::Placer;
use stepwise_protocol::Generation;
use stepwise_protocol::client::{Allowance, Error, Move, Request, SessionId, Subject};
use stepwise_tensor::Tensor;

use super::{World, unknown};

#[test]
fn a_change_is_refused_outright_only_if_no_other_attempt_may_have_run() {
    let changes = [
        Request::Save,
        Request::Restore("step-1".into()),
        Request::Reshard(vec![("v".into(), 2)]),
        Request::Acknowledge(Generation(1)),
        Request::DropVariable("v".into()),
        Request::DropWorkspace,
        Request::EndRun,
        Request::Share(vec!["ada".into()]),
        Request::Move(Move { shards: vec![("v".into(), 0)], to: None }),
        Request::Allow(Subject::EachUser, Allowance::default()),
        Request::Drain("m".into(), true),
    ];
    let refusal = || Err(Error::Invalid("there is no such thing".into()));
    for change in changes {
        let mut world = World::new();
        let only = world.call(change.clone());
        world.answer(only, refusal());
        assert_eq!(world.outcomes[&only], refusal());

        let resent = world.call(change.clone());
        world.fail_over();
        world.answer(resent, refusal());
        assert!(matches!(world.outcomes[&resent], Err(Error::Unconfirmed(_))), "{change:?}");

        let (unanswered, question) = (world.call(change.clone()), world.call(Request::Losses));
        world.frozen.push(world.leader);
        world.pass(30);
        assert!(matches!(world.outcomes[&unanswered], Err(Error::Unconfirmed(_))), "{change:?}");
        assert!(matches!(world.outcomes[&question], Err(Error::Unavailable(_))));

        let unsent = world.call(change.clone());
        world.pass(30);
        assert!(matches!(world.outcomes[&unsent], Err(Error::Unavailable(_))), "{change:?}");
    }
}

fn declaring_a_variable() -> Step {
    let (mut graph, first) = (Graph::default(), Tensor::scalar(0_i64));
    let (cuts, constraint, origin) = Default::default();
    let (name, dtype, init) = ("v".into(), first.dtype(), Initializer::Value(first));
    let variable = Variable {
        name,
        dtype,
        shape: vec![],
        shards: 1,
        cuts,
        copies: 1,
        init,
        constraint,
        origin,
        role: Default::default(),
        occupancy: Default::default(),
        is_elastic: false,
    };
    graph.declare(variable).unwrap();
    Step { graph, feeds: vec![], fetches: vec![], plotted: vec![] }
}

#[test]
fn a_compile_is_refused_outright_only_if_no_attempt_may_have_made_its_variables() {
    let mut world = World::new();
    let refusal = Err(Error::Unavailable("a shard is away".into()));
    world.compile_outcome = refusal.clone();
    let compile =
        |world: &mut World| world.session.compile(world.now, declaring_a_variable(), Placer::Cost).0;
    let only = compile(&mut world);
    world.settle();
    assert_eq!(world.outcomes[&only], refusal);

    world.frozen.push(world.leader);
    let resent = compile(&mut world);
    world.fail_over();
    assert!(matches!(world.outcomes[&resent], Err(Error::Unconfirmed(_))));

    world.frozen.push(world.leader);
    let unanswered = compile(&mut world);
    world.pass(30);
    assert!(matches!(world.outcomes[&unanswered], Err(Error::Unconfirmed(_))));

    let unsent = compile(&mut world);
    world.pass(30);
    assert!(matches!(world.outcomes[&unsent], Err(Error::Unavailable(_))));
}

#[test]
fn connecting_is_unconfirmed_if_an_attempt_may_have_made_the_workspace_or_the_run() {
    let (made, refused) = (Error::Unconfirmed("no store".into()), Error::Unavailable("no store".into()));
    for (first_answer, is_in_doubt) in [(Some(made), true), (None, true), (Some(refused.clone()), false)] {
        let mut world = World::new();
        let (workspace, run) = ("new".into(), "r".into());
        let identity = Identity { workspace, owner: None, run, is_named: true, session: SessionId(2) };
        world.session = Session::new(vec!["a".into()], Some(identity), Limits::default());
        world.links.clear();
        (world.holds_opens, world.open_refusal) = (first_answer.is_none(), first_answer);
        let connecting = world.call(Request::Greet);
        world.pass(1);
        if world.holds_opens {
            world.reset_link();
        }
        (world.holds_opens, world.open_refusal) = (false, Some(refused.clone()));
        world.pass(30);
        let outcome = &world.outcomes[&connecting];
        assert_eq!(matches!(outcome, Err(Error::Unconfirmed(_))), is_in_doubt, "{outcome:?}");
    }
}

#[test]
fn so_it_is_if_the_leader_goes_just_after_it_has_opened_the_session() {
    let mut world = World::new();
    let connecting = world.call(Request::Greet);
    world.frozen = vec!["a", "b", "c"];
    world.pass(30);
    let outcome = &world.outcomes[&connecting];
    assert!(matches!(outcome, Err(Error::Unconfirmed(_))), "{outcome:?}");
}

#[test]
fn a_resent_step_that_is_turned_away_unread_may_have_committed() {
    let mut world = World::new();
    let step = world.submit("first");
    world.fail_over();
    world.answer(step, Err(Error::Denied("it is no longer shared with you".into())));
    assert_eq!(world.outcomes[&step], unknown("first"));
}

#[test]
fn so_may_one_that_the_next_leader_would_not_compile_again() {
    let mut world = World::new();
    let step = world.submit("k");
    world.compile_outcome = Err(Error::Overloaded("too many steps are compiled".into()));
    world.fail_over();
    world.answer(step, Err(Error::Invalid("the step is not compiled on this connection".into())));
    assert_eq!(world.outcomes[&step], unknown("k"));
}
