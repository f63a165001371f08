//! Seeds that still break a promise. A change of timing can make a seed miss its case, so one that starts to pass proves no fix:
//! look for another that fails before you take its bug off the README's known issues.

use stepwise_simulator::{Family, sweep};

/// Whether any of these seeds breaks the promise. They must break no other.
fn is_broken(promise: &str, family: Family, seeds: &[u64]) -> bool {
    let violations = sweep(family.cases(seeds.to_vec()), 1, |_| {}).violations;
    assert!(violations.values().all(|violation| violation.promise == promise), "{violations:?}");
    !violations.is_empty()
}

#[test]
#[should_panic(expected = "known issue: small_saves_crawl_on_a_slow_store")]
fn a_run_that_saves_often_finishes_once_a_slow_store_has_healed() {
    let is_unfinished = is_broken("progress", Family::FlakyStores, &[990_007_841]);
    assert!(!is_unfinished, "known issue: small_saves_crawl_on_a_slow_store");
}
