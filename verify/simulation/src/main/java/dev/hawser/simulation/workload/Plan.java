package dev.hawser.simulation.workload;

import dev.hawser.checker.history.ListId;
import dev.hawser.simulation.model.Operation;
import java.util.List;

/** What a transaction will do. It reads each list that it appends to. */
public record Plan(List<ListId> reads, List<ListId> appends, List<Operation<?>> operations, boolean isRemote) {
    public Plan(List<ListId> reads, List<ListId> appends, List<Operation<?>> operations) {
        this(reads, appends, operations, false);
    }

    /** Returns the same plan for shares that need not be open. */
    public Plan remotely() {
        return new Plan(reads, appends, operations, true);
    }

    public static Plan appending(List<ListId> lists) {
        return new Plan(List.of(), lists, List.of());
    }

    public static Plan reading(List<ListId> lists) {
        return new Plan(lists, List.of(), List.of());
    }

    public static Plan of(List<Operation<?>> operations) {
        return new Plan(List.of(), List.of(), operations);
    }
}
