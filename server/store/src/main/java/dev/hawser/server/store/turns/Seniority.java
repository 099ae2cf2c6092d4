package dev.hawser.server.store.turns;

import dev.hawser.kernel.objects.TxId;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's place among all others. Every group sees the same order, which rules out deadlock.
 *
 * @param ticket what has this place in the queues, or null for an attempt that is only compared with them
 */
record Seniority(long rank, TxId id, @Nullable Ticket ticket) implements Comparable<Seniority> {
    @Override
    public int compareTo(Seniority other) {
        return rank != other.rank ? Long.compare(rank, other.rank) : id.compareTo(other.id);
    }
}
