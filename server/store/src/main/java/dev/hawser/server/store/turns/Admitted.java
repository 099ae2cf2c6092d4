package dev.hawser.server.store.turns;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Claim;
import dev.hawser.kernel.commit.PlainParts;
import dev.hawser.kernel.keys.Key;
import dev.hawser.server.store.claims.ClaimTable;
import dev.hawser.server.store.log.Command;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that are on their way into the log. A turn must wait for those that could spoil it. One is <i>released</i> when the leader
 * knows its fate, or else when its batch has been applied.
 *
 * <p>There may be thousands, and few ever meet a turn. So a plain attempt that leaves no marks is only listed under the hashes of the keys
 * that it writes, and stays encoded. Any other is listed under its shares, and its claims are put into a table when a ticket asks about
 * one of those. So are a plain one's, if a ticket reads a range there. That happens once at most, so a backlog makes no attempt dearer.
 */
public final class Admitted {
    /** Shares whose ids differ by a multiple of this have one list. */
    private static final int SHARE_LISTS = 512;

    private static final int KEY_LISTS = 4_096;

    private static final int STEPS_PER_ITEM = 8;

    private final AttemptLists lists = new AttemptLists(2 * SHARE_LISTS + KEY_LISTS);
    private final ClaimTable<Entry> table =
            new ClaimTable<>(entry -> entry.number, Comparator.comparingLong(entry -> entry.number));
    private final SearchRations rations;
    private long added;

    /** One attempt, from its admission until it is released. */
    public static final class Entry {
        private final long number;
        private final boolean leavesMarks;
        private @Nullable Attempt attempt;
        private @Nullable List<Claim> claimsInTable;

        /** The tickets that wait until it is released. */
        final List<Ticket> waiters = new ArrayList<>(0);

        private Entry(long number, Command.Validate command) {
            this.number = number;
            leavesMarks = command.leavesMarks();
            attempt = command.attempt();
        }

        public boolean isReleased() {
            return attempt == null;
        }

        private boolean plainlyWrites(int share, Key key) {
            if (attempt != null && attempt.parts() instanceof PlainParts plain) {
                for (int part = 0; part < plain.size(); part++) {
                    for (int write = plain.firstWrite(part); write < plain.itemsThrough(part); write++) {
                        if (plain.share(part) == share
                                && plain.hash(write) == key.hashCode()
                                && plain.key(write).equals(key)) {
                            return true;
                        }
                    }
                }
            }
            return false;
        }
    }

    Admitted(SearchRations rations) {
        this.rations = rations;
    }

    Entry add(Command.Validate command) {
        var entry = new Entry(added++, command);
        Attempt attempt = command.attempt();
        for (int part = 0; part < attempt.parts().size(); part++) {
            int share = attempt.shareOf(part);
            if (!entry.leavesMarks && attempt.parts() instanceof PlainParts plain) {
                lists.add(listOfPlain(share), 0, entry);
                for (int write = plain.firstWrite(part); write < plain.itemsThrough(part); write++) {
                    lists.add(listOfKey(share, plain.hash(write)), plain.hash(write), entry);
                }
            } else {
                lists.add(listOfOthers(share), 0, entry);
            }
        }
        return entry;
    }

    void remove(Entry entry) {
        if (entry.claimsInTable != null) {
            table.remove(entry.claimsInTable, entry);
        }
        entry.claimsInTable = null;
        entry.attempt = null;
        lists.dropReleased();
    }

    /** Returns an attempt that could spoil the ticket's turn, or null. */
    @Nullable
    Entry threatTo(Ticket ticket) {
        for (Claim claim : ticket.claims()) {
            lists.drain(listOfOthers(claim.share()), this::putIntoTable);
            if (claim.mode() == Claim.Mode.READ && !(claim.span() instanceof Key)) {
                lists.drain(listOfPlain(claim.share()), this::putIntoTable);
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
        return plainThreatTo(ticket, search);
    }

    /** Without marks, only a write of what the holder reads {@linkplain Threats#spoils spoils} a turn. */
    private @Nullable Entry plainThreatTo(Ticket ticket, SearchRations.Search search) {
        for (Claim claim : ticket.claims()) {
            if (claim.mode() == Claim.Mode.READ && claim.span() instanceof Key key && search.take(1)) {
                Entry threat = lists.find(
                        listOfKey(claim.share(), key.hashCode()),
                        key.hashCode(),
                        search,
                        entry -> entry.plainlyWrites(claim.share(), key));
                if (threat != null) {
                    return threat;
                }
            }
        }
        return null;
    }

    private static int listOfOthers(int share) {
        return Math.floorMod(share, SHARE_LISTS);
    }

    private static int listOfPlain(int share) {
        return SHARE_LISTS + listOfOthers(share);
    }

    private static int listOfKey(int share, int keyHash) {
        return 2 * SHARE_LISTS + Math.floorMod(share + keyHash, KEY_LISTS);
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
