//! Scripted runs of the coordinator.
