package dev.hawser.client.transaction;

import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** The calls that want one key: its holder, and those that wait behind it. See {@link Lines}. */
final class Line {
    final Spot spot;
    final int hash;
    Call holder;

    @Nullable
    Deque<Call> waiting;

    /** For {@link LineTable}. */
    @Nullable
    Line nextInBucket;

    Line(Spot spot, Call holder) {
        this.spot = spot;
        this.hash = spot.hashCode();
        this.holder = holder;
    }
}
