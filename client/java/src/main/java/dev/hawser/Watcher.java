package dev.hawser;

/** Hears of changes to the open shares. See {@link Hawser#watch}. */
@FunctionalInterface
public interface Watcher {
    /** Takes a snapshot, and what lies between the last one that this watcher got and it. */
    void onChanges(Snapshot snapshot, Changes changes);
}
