package dev.hawser.server.store.turns;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.server.store.claims.ClaimTable;
import dev.hawser.server.store.log.Command;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that are on their way into the log. A turn must wait for those that could spoil it.
 *
 * <p>There may be thousands, and most are in shares where nobody asks for a turn. So an attempt is at first only listed under its shares,
 * and its claims are put into the table when a ticket asks about one of those. That happens once at most, so a backlog makes no attempt dearer.
 */
public final class Admitted {
    /** Shares whose ids differ by a multiple of this have one list. */
    private static final int LISTS = 512;

    private static final int STEPS_PER_ITEM = 8;

    private final List<ArrayDeque<Entry>> listed =
            Stream.generate(() -> new ArrayDeque<Entry>(0)).limit(LISTS).toList();
    private final ClaimTable<Entry> table = new ClaimTable<>(Comparator.comparingLong(entry -> entry.number));
    private final SearchRations rations;
    private long added;

    /** One attempt, from its admission until its batch has been applied. */
    public static final class Entry {
        private final long number;
        private final boolean leavesMarks;
        private @Nullable Attempt attempt;
        private @Nullable List<Claim> claimsInTable;

        private Entry(long number, Command.Validate command) {
            this.number = number;
            leavesMarks = command.leavesMarks();
            attempt = command.attempt();
        }

        boolean isApplied() {
            return attempt == null;
        }
    }

    Admitted(SearchRations rations) {
        this.rations = rations;
    }

    Entry add(Command.Validate command) {
        var entry = new Entry(added++, command);
        for (int part = 0; part < command.attempt().parts().size(); part++) {
            ArrayDeque<Entry> list = listOf(command.attempt().shareOf(part));
            while (!list.isEmpty() && list.element().isApplied()) {
                list.remove();
            }
            list.add(entry);
        }
        return entry;
    }

    void remove(Entry entry) {
        if (entry.claimsInTable != null) {
            table.remove(entry.claimsInTable, entry);
        }
        entry.claimsInTable = null;
        entry.attempt = null;
    }

    /** Returns an attempt that could spoil the ticket's turn, or null. */
    @Nullable
    Entry threatTo(Ticket ticket) {
        for (Claim claim : ticket.claims()) {
            for (ArrayDeque<Entry> list = listOf(claim.share()); !list.isEmpty(); ) {
                putIntoTable(list.remove());
            }
        }
        SearchRations.Search search = rations.begin(ticket.owner());
        for (Claim claim : search.toLookUp(ticket.claims(), table)) {
            ClaimTable.Held<Entry> threat =
                    table.find(claim, search, held -> Threats.spoils(held.claim(), held.holder().leavesMarks, claim));
            if (threat != null) {
                return threat.holder();
            }
        }
        return null;
    }

    private ArrayDeque<Entry> listOf(int share) {
        return listed.get(Math.floorMod(share, LISTS));
    }

    /** Turns are only advice, so an attempt whose identity has no ration left for this is taken to spoil none. */
    private void putIntoTable(Entry entry) {
        Attempt attempt = entry.attempt;
        if (attempt != null
                && entry.claimsInTable == null
                && rations.begin(attempt.id().owner()).take(STEPS_PER_ITEM * attempt.itemCount())) {
            entry.claimsInTable = Claim.of(attempt).stream()
                    .filter(claim -> entry.leavesMarks || claim.mode() != Claim.Mode.READ)
                    .toList();
            table.add(entry.claimsInTable, entry);
        }
    }
}
