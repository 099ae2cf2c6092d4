package dev.hawser.bench.workload;

import dev.hawser.Transaction;
import java.util.List;
import java.util.OptionalInt;

/** A reference workload. Shares and processes are numbered from 0, and every machine derives the same layout. */
public interface Workload {
    /** Returns the names of the shares. */
    List<String> shares();

    /** Returns what the names of the shares start with. Runs with the same prefix use the same data. */
    String prefix();

    /** Writes a share's first contents. */
    void load(Transaction tx, int share, Holdings holdings);

    /** Returns how many containers all shares hold together. */
    default int containers() {
        return 0;
    }

    /** Returns the share that writers contend for, if there is one. */
    default OptionalInt hotShare() {
        return OptionalInt.empty();
    }

    /** Tells whether writers contend for the share. Faults and the handoff go by {@link #hotShare} alone. */
    default boolean isHot(int share) {
        return hotShare().equals(OptionalInt.of(share));
    }

    /** Returns the beginnings of names whose shares an operator would keep in one group each. */
    default List<String> colocatedPrefixes() {
        return List.of();
    }

    /** Returns whether a job is of the class that rewrites an open loop's one hot object. */
    default boolean wantsHotObject(Job job) {
        return false;
    }

    int processes();

    /** Returns the shares that a process opens at the start. */
    List<Integer> sharesOf(int process);

    /** Returns the shares that a process keeps open throughout. */
    default List<Integer> lastingSharesOf(int process) {
        return sharesOf(process);
    }

    /** Returns all shares that a process may write at some time. */
    default List<Integer> writableSharesOf(int process) {
        return sharesOf(process);
    }

    /** Returns whether the faults that strike consoles apply to a process. */
    default boolean isConsole(int process) {
        return true;
    }

    /** Returns whether work arrives whether or not earlier work has finished. */
    default boolean isOpenLoop() {
        return false;
    }

    /** Estimates the heap that one copy of a share needs, with room for the collector. */
    int heapMibPerShare();

    /** Tells a process what to do once the run starts. */
    void instruct(SimulatedProcess process);
}
