package dev.hawser.server.directory;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The shares' entries in the order of their ids. It is immutable. Versions share all runs of rows but those that differ, and each run
 * sums itself up, so neither a change nor the search for one visits every share.
 */
final class ShareRows {
    static final ShareRows NONE = new ShareRows(List.of());

    /** At the limit of shares, a run and the list of runs are about as long. */
    private static final int RUN_ROWS = 256;

    /** An entry, and the revision that last changed it. */
    record Row(ShareEntry share, long revision) {}

    private record Run(List<Row> rows, long revision, boolean hasMoving, boolean hasMoved, boolean hasDeleting) {
        static Run of(List<Row> rows) {
            return new Run(
                    List.copyOf(rows),
                    rows.stream().mapToLong(Row::revision).max().orElseThrow(),
                    rows.stream().anyMatch(row -> row.share.isMoving()),
                    rows.stream().anyMatch(row -> row.share.moves() > 0),
                    rows.stream().anyMatch(row -> row.share.deleting()));
        }

        int lastId() {
            return rows.get(rows.size() - 1).share.id();
        }
    }

    private final List<Run> runs;
    private final int[] lastIds;

    private ShareRows(List<Run> runs) {
        this.runs = runs;
        lastIds = runs.stream().mapToInt(Run::lastId).toArray();
    }

    @Nullable
    ShareEntry get(int id) {
        int run = runOf(id);
        List<Row> rows = run < runs.size() ? runs.get(run).rows : List.of();
        int place = placeOf(id, rows);
        return place < 0 ? null : rows.get(place).share;
    }

    Stream<Row> since(long revision) {
        return rowsOf(run -> run.revision > revision).filter(row -> row.revision > revision);
    }

    Stream<ShareEntry> all() {
        return rowsOf(run -> true).map(Row::share);
    }

    List<ShareEntry> moving() {
        return rowsOf(Run::hasMoving)
                .map(Row::share)
                .filter(ShareEntry::isMoving)
                .toList();
    }

    Stream<ShareEntry> moved() {
        return rowsOf(Run::hasMoved).map(Row::share).filter(share -> share.moves() > 0);
    }

    List<ShareEntry> deleting() {
        return rowsOf(Run::hasDeleting)
                .map(Row::share)
                .filter(ShareEntry::deleting)
                .toList();
    }

    /** Returns those that exist among the ids from the first up to the last. */
    Stream<ShareEntry> between(int first, int last) {
        return runs.subList(runOf(first), Math.min(runs.size(), runOf(last) + 1)).stream()
                .flatMap(run -> run.rows.stream())
                .map(Row::share)
                .filter(share -> share.id() >= first && share.id() <= last);
    }

    /** Removes some shares that it has, and adds or replaces others. */
    ShareRows changed(List<ShareEntry> removed, List<Row> changed) {
        List<@Nullable List<Row>> edited = new ArrayList<>(Collections.nCopies(runs.size() + 1, null));
        for (ShareEntry share : removed) {
            List<Row> rows = edit(edited, share.id());
            rows.remove(placeOf(share.id(), rows));
        }
        for (Row row : changed) {
            List<Row> rows = edit(edited, row.share.id());
            int place = placeOf(row.share.id(), rows);
            if (place < 0) {
                rows.add(-place - 1, row);
            } else {
                rows.set(place, row);
            }
        }
        List<Run> next = new ArrayList<>();
        for (int run = 0; run < edited.size(); run++) {
            List<Row> rows = edited.get(run);
            if (rows == null && run < runs.size()) {
                append(next, runs.get(run));
            }
            for (int from = 0; rows != null && from < rows.size(); from += RUN_ROWS) {
                append(next, Run.of(rows.subList(from, Math.min(rows.size(), from + RUN_ROWS))));
            }
        }
        return new ShareRows(next);
    }

    /** Joins neighbours that fit into one run, so that deletions leave no long list of short ones. */
    private static void append(List<Run> list, Run run) {
        int last = list.size() - 1;
        if (last >= 0 && list.get(last).rows.size() + run.rows.size() <= RUN_ROWS) {
            list.set(
                    last,
                    Run.of(Stream.concat(list.get(last).rows.stream(), run.rows.stream())
                            .toList()));
        } else {
            list.add(run);
        }
    }

    private List<Row> edit(List<@Nullable List<Row>> edited, int id) {
        int run = runOf(id);
        List<Row> rows = edited.get(run);
        if (rows == null) {
            rows = new ArrayList<>(run < runs.size() ? runs.get(run).rows : List.of());
            edited.set(run, rows);
        }
        return rows;
    }

    private Stream<Row> rowsOf(Predicate<Run> wanted) {
        return runs.stream().filter(wanted).flatMap(run -> run.rows.stream());
    }

    /** Returns the first run that reaches the id, or the number of runs. */
    private int runOf(int id) {
        int found = Arrays.binarySearch(lastIds, id);
        return found >= 0 ? found : -found - 1;
    }

    private static int placeOf(int id, List<Row> rows) {
        return Collections.binarySearch(
                rows, new Row(new ShareEntry(id, "", 0), 0), Comparator.comparingInt(row -> row.share.id()));
    }
}
