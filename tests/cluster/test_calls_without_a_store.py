"""Calls that wait for a store that is away."""

from known_issues import expect_fixed, known_issue

import stepwise as sw
from harness import inject


@known_issue("compile_that_is_told_unavailable_has_made_its_variables")
def test_a_compile_that_raises_unavailable_has_made_no_variable(tmp_path):
    with sw.local(1, 1, store=tmp_path / "store") as cluster, cluster.session("model") as session:
        session.compile(updates=sw.Graph().variable("old", ()).add(1)).run()
        session.save()
        heal, error = inject.unmount_store(tmp_path / "store"), None
        try:
            session.compile(sw.Graph().variable("new", ()))
        except (sw.Unavailable, sw.OutcomeUnknown) as raised:
            error = raised
        heal()
        is_made = "new" in [it.name for it in session.variables()]
    expect_fixed(not (is_made and isinstance(error, sw.Unavailable)), f"it was made, after {error!r}")


@known_issue("training_stops_if_the_store_goes_just_after_a_save")
def test_training_goes_on_though_the_store_goes_just_after_a_save(tmp_path):
    with sw.local(2, 2, machines=4, store=tmp_path / "store") as cluster, cluster.session("model") as session:
        step = session.compile(updates=sw.Graph().variable("count", ()).add(1))
        step.run()
        session.save()
        heal = inject.unmount_store(tmp_path / "store")
        error = step.submit().exception()
        heal()
    expect_fixed(error is None, f"the next step got {error!r}")
