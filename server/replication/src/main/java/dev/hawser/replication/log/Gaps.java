package dev.hawser.replication.log;

import java.util.ArrayList;
import java.util.List;

/** Where forces have made a log skip terms. An entry that lies in such a gap is of another history, however late the log ends. */
public record Gaps(List<Gap> all) {
    public static final Gaps NONE = new Gaps(List.of());

    /** Two entries that follow each other in the log. */
    public record Gap(Position before, Position after) {}

    /** Finds the places at which a log with these terms skips at least so many. */
    public static Gaps of(Terms terms, int skipped) {
        List<Gap> gaps = new ArrayList<>();
        int term = 0;
        for (Position opening : terms.openings()) {
            // A log may have forgotten its oldest terms.
            if ((term > 0 || opening.index() == 1) && opening.term() - term >= skipped) {
                gaps.add(new Gap(new Position(term, opening.index() - 1), opening));
            }
            term = opening.term();
        }
        return new Gaps(List.copyOf(gaps));
    }

    /** Tells whether a force has made the log go on without this entry. */
    public boolean cover(Position entry) {
        return all.stream().anyMatch(gap -> gap.before.isBefore(entry) && entry.term() < gap.after.term());
    }

    /** Tells whether the log has gone on without the floor, and so without another log that reaches the floor and ends there. */
    public boolean passOver(Position floor, Position othersLast) {
        return cover(floor) && cover(othersLast) && !othersLast.isBefore(floor);
    }
}
