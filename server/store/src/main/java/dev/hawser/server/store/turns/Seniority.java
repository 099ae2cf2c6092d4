package dev.hawser.server.store.turns;

import dev.hawser.kernel.objects.TxId;

/** A transaction's place among all others. Every group sees the same order, which rules out deadlock. */
record Seniority(long rank, TxId id) implements Comparable<Seniority> {
    @Override
    public int compareTo(Seniority other) {
        return rank != other.rank ? Long.compare(rank, other.rank) : id.compareTo(other.id);
    }
}
