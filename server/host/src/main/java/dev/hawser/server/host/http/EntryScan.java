package dev.hawser.server.host.http;

import dev.hawser.client.collections.InOrder;
import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.lookup.Extract;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.server.json.TypedJson;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A request for a page of entries, among the keys that its kind of collection can have.
 *
 * <p>A listing is of the moment of its first extract. Leaders keep no old versions, so a later extract whose range has been written since is
 * taken back through the history.
 */
record EntryScan(KeyRanges keys, int limit, boolean backwards, Source source) {
    private static final int MAX_STARTS = 10;

    /** A time in the share that had the name then. */
    record Moment(long generation, long time) {
        static final Moment NOW = new Moment(ToGateway.Fetch.ANY_GENERATION, 0);
    }

    interface Source {
        CompletableFuture<Found> fetch(Selection selection, Moment moment);
    }

    record Found(long generation, Extract extract) {}

    interface History {
        /** A first page has shown nothing yet, so it begins again, and needs no history. */
        History NONE = (extract, moment) -> CompletableFuture.failedFuture(new ChangedException());

        CompletableFuture<Undoing> undo(Extract extract, Moment moment);
    }

    /** The changes that take an extract's range, or a first part of it, back to a moment. */
    record Undoing(KeyRange range, List<Change> changes) {}

    record Entry(Key key, Slice object) {}

    /** Where a listing goes on. That of 0.5.0 has no moment, as its pages were each of their own. */
    record Next(Key key, Moment moment) {
        private static final Pattern FORM = Pattern.compile("((?:\\p{XDigit}{2})*+)(?:-([0-9]{1,19})-([0-9]{1,19}))?");

        static Next parse(String text) {
            Matcher parts = FORM.matcher(text);
            TypedJson.require(
                    parts.matches() && !text.isEmpty(),
                    "\"next\" must be what the previous page gave. Begin again without it");
            return new Next(
                    Key.wrap(HexFormat.of().parseHex(parts.group(1))),
                    parts.group(2) == null
                            ? Moment.NOW
                            : new Moment(Long.parseLong(parts.group(2)), Long.parseLong(parts.group(3))));
        }

        @Override
        public String toString() {
            return HexFormat.of().formatHex(key.bytes())
                    + (moment.equals(Moment.NOW) ? "" : "-" + moment.generation + "-" + moment.time);
        }
    }

    record Page(List<Entry> entries, @Nullable Next next) {}

    /** Says that a page can no longer be had as of its listing's moment. */
    static final class ChangedException extends RuntimeException {
        private static final long serialVersionUID = 1;

        ChangedException() {
            super(
                    "These entries have changed, and the listing is too old to go on as of its moment. Drop its pages and begin again,"
                            + " or use whole=true or 'hawser export'.");
        }
    }

    CompletableFuture<Page> firstPage(@Nullable KeyRange within) {
        CompletableFuture<Page> page = page(within, Moment.NOW, History.NONE);
        for (int start = 1; start < MAX_STARTS; start++) {
            page = page.exceptionallyCompose(failure -> failure.getCause() instanceof ChangedException
                    ? page(within, Moment.NOW, History.NONE)
                    : CompletableFuture.failedFuture(failure));
        }
        return page;
    }

    /** An extract may have no entries, as it ends before one in doubt, or since collections of other kinds lie between the types of a map's keys. */
    CompletableFuture<Page> page(@Nullable KeyRange within, Moment wanted, History history) {
        return page(within, wanted, history, limit);
    }

    /** An empty page goes on with full extracts. Any number of entries may be newer than the moment, and each extract reads the history. */
    private CompletableFuture<Page> page(@Nullable KeyRange within, Moment wanted, History history, int fetchLimit) {
        KeyRange range = narrow(within);
        if (range == null) {
            return CompletableFuture.completedFuture(new Page(List.of(), null));
        }
        Selection selection = new Selection(range, fetchLimit, backwards);
        return source.fetch(selection, wanted).thenCompose(found -> {
            Moment moment = wanted.equals(Moment.NOW) ? new Moment(found.generation, found.extract.through()) : wanted;
            Extract extract = found.extract;
            if (moment.time > extract.through()) {
                throw new ChangedException();
            }
            CompletableFuture<Undoing> undone = wanted.equals(Moment.NOW) || extract.holdsAt(moment.time)
                    ? CompletableFuture.completedFuture(new Undoing(extract.range(), List.of()))
                    : history.undo(extract, moment);
            return undone.thenCompose(undoing -> {
                List<Entry> all = entriesIn(Pages.EMPTY.with(extract.objects()).with(undoing.changes));
                List<Entry> entries = all.stream()
                        .filter(entry -> undoing.range.contains(entry.key))
                        .limit(limit)
                        .toList();
                boolean isCut = entries.size() == limit && all.size() > limit;
                KeyRange rest =
                        narrow(selection.after(isCut ? selection.through(entries.get(limit - 1).key) : undoing.range));
                return entries.isEmpty()
                        ? page(rest, moment, history, undoing.changes.isEmpty() ? fetchLimit : Integer.MAX_VALUE)
                        : CompletableFuture.completedFuture(new Page(
                                entries, rest == null ? null : new Next(backwards ? rest.to() : rest.from(), moment)));
            });
        });
    }

    List<Entry> entriesIn(Pages objects) {
        List<Entry> entries = new ArrayList<>();
        for (KeyRange part : keys.toList()) {
            InOrder.scan(objects, part, (key, object) -> entries.add(new Entry(key, Slice.of(object))));
        }
        if (backwards) {
            Collections.reverse(entries);
        }
        return entries;
    }

    /** Returns the least range that has all those of the keys which lie in the given one, or null if none does. */
    @Nullable
    KeyRange narrow(@Nullable KeyRange range) {
        List<KeyRange> parts = range == null ? List.of() : keys.within(range);
        return parts.isEmpty()
                ? null
                : new KeyRange(parts.get(0).from(), parts.get(parts.size() - 1).to());
    }
}
