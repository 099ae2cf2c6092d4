package dev.hawser.server.store.turns;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tickets by seniority, each with the modes in which it claims something. Their ranks and modes lie side by side, so a search of a long
 * line does not wait for memory at each step. Lines are joined mostly at the end and left at the front, which moves nothing.
 */
final class Line {
    private static final long[] NO_WORDS = {};
    private static final Ticket[] NO_TICKETS = {};

    private long[] words = NO_WORDS;
    private @Nullable Ticket[] tickets = NO_TICKETS;
    private int start;
    private int size;

    int size() {
        return size;
    }

    Ticket get(int index) {
        return Objects.requireNonNull(tickets[start + index]);
    }

    int modesAt(int index) {
        return (int) words[2 * (start + index) + 1];
    }

    void add(Ticket ticket, int modes) {
        if (start + size == tickets.length) {
            tickets = Arrays.copyOfRange(tickets, start, start + 2 * size + 2);
            words = Arrays.copyOfRange(words, 2 * start, 2 * (start + tickets.length));
            start = 0;
        }
        boolean isYoungest = size == 0 || words[2 * (start + size - 1)] < ticket.seniority.rank();
        int index = isYoungest ? size : countBefore(ticket.seniority);
        move(index, index + 1, size++ - index);
        tickets[start + index] = ticket;
        words[2 * (start + index)] = ticket.seniority.rank();
        words[2 * (start + index) + 1] = modes;
    }

    /** Removes a ticket that it has. */
    void remove(Ticket ticket) {
        int index = countBefore(ticket.seniority);
        size--;
        if (index < size - index) {
            move(0, 1, index);
            tickets[start++] = null;
        } else {
            move(index + 1, index, size - index);
            tickets[start + size] = null;
        }
    }

    /** Empties it, and returns what it had. */
    List<Ticket> takeAll() {
        List<Ticket> all = size == 0 ? List.of() : Arrays.asList(tickets).subList(start, start + size);
        words = NO_WORDS;
        tickets = NO_TICKETS;
        start = 0;
        size = 0;
        return all;
    }

    int countBefore(Seniority limit) {
        int low = 0;
        int high = size;
        while (low < high) {
            int middle = (low + high) >>> 1;
            long rank = words[2 * (start + middle)];
            if (rank < limit.rank()
                    || (rank == limit.rank() && get(middle).seniority.compareTo(limit) < 0)) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void move(int from, int to, int count) {
        if (count > 0) {
            System.arraycopy(words, 2 * (start + from), words, 2 * (start + to), 2 * count);
            System.arraycopy(tickets, start + from, tickets, start + to, count);
        }
    }
}
