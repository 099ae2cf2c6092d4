package dev.hawser.client.watch;

import dev.hawser.client.raw.ShareCopy;
import dev.hawser.client.threads.Inbox;
import dev.hawser.client.view.Trail;
import dev.hawser.client.view.View;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A client's live queries, by what they have read, so that a commit costs nothing for those that it does not touch. It runs on the loop. */
final class LiveQueries {
    /** A query that reads more of a share counts as reading all of it, or each of its runs would hold the loop up. */
    private static final int MOST_SPANS = 256;

    private final Inbox inbox;
    private final BooleanSupplier haveEnded;
    private final Map<Notifier, Entry> entries = new LinkedHashMap<>();
    private final Map<String, Readers> byShare = new HashMap<>();
    private final Set<Entry> readingEverything = new LinkedHashSet<>();

    /** It is null while there is no query. */
    private @Nullable View latest;

    private static final class Entry {
        final LiveQuery<?> query;
        Map<String, List<Span>> spans = Map.of();
        long run;

        Entry(LiveQuery<?> query) {
            this.query = query;
        }
    }

    private static final class Readers {
        final Map<Span, Set<Entry>> ofKeys = new HashMap<>();
        final Map<Span, Set<Entry>> ofRanges = new LinkedHashMap<>();

        Map<Span, Set<Entry>> ofKind(Span span) {
            return span instanceof KeyRange ? ofRanges : ofKeys;
        }
    }

    LiveQueries(Inbox inbox, BooleanSupplier haveEnded) {
        this.inbox = inbox;
        this.haveEnded = haveEnded;
    }

    /** Any thread may ask. */
    boolean haveEnded() {
        return haveEnded.getAsBoolean();
    }

    void start(LiveQuery<?> query, View view) {
        latest = Objects.requireNonNullElse(latest, view);
        entries.put(query, new Entry(query));
        query.offer(view, view, 0);
    }

    /** Takes what a run has read, and shows the query the latest view, as it may have missed some. Any thread may call it. */
    void index(LiveQuery<?> query, long run, QueryReads reads) {
        Map<String, List<Span>> spans = new LinkedHashMap<>();
        reads.byShare().forEach((share, writer) -> {
            List<Span> read = writer.spansRead();
            spans.put(share, read.size() > MOST_SPANS ? List.of(KeyRange.ALL) : read);
        });
        inbox.post(() -> {
            Entry entry = entries.get(query);
            if (entry != null && latest != null) {
                replaceSpans(entry, spans, reads.readElsewhere());
                entry.run = run;
                query.offer(latest, latest, run);
            }
        });
    }

    /** Any thread may call it. */
    void onClose(Notifier closed) {
        inbox.post(() -> {
            Entry entry = entries.remove(closed);
            if (entry != null) {
                replaceSpans(entry, Map.of(), false);
                latest = entries.isEmpty() ? null : latest;
            }
        });
    }

    void onView(View view, Trail trail) {
        View before = latest;
        if (before == null) {
            return;
        }
        latest = view;
        Set<Entry> touched = new LinkedHashSet<>(readingEverything);
        if (trail.isBroken()
                || !QueryReads.listingOf(before).equals(QueryReads.listingOf(view))
                || trail.stretches().stream().anyMatch(stretch -> hasMetForms(stretch.share(), before, view))) {
            touched.addAll(entries.values());
        } else {
            trail.stretches().forEach(stretch -> findReaders(stretch, touched));
        }
        touched.forEach(entry -> entry.query.offer(before, view, entry.run));
    }

    /** A key outside the ranges is on no trail, but may end a query's refusal. */
    private static boolean hasMetForms(String share, View before, View after) {
        ShareCopy earlier = before.find(share);
        ShareCopy later = after.find(share);
        return earlier != null && later != null && !earlier.metForms().equals(later.metForms());
    }

    void retryRejected() {
        entries.keySet().forEach(Notifier::wake);
    }

    private void findReaders(Trail.Stretch stretch, Set<Entry> found) {
        Readers readers = byShare.get(stretch.share());
        if (readers == null) {
            return;
        }
        NavigableSet<Key> changed = new TreeSet<>();
        stretch.forEachEntry(entry -> entry.forEachChange(change -> changed.add(change.key())));
        for (Key key : changed) {
            // A reserved key holds a doubt, which may be about any other.
            found.addAll(key.isReserved() ? entries.values() : readers.ofKeys.getOrDefault(key, Set.of()));
        }
        readers.ofRanges.forEach((range, itsReaders) -> {
            Key first = changed.ceiling(range.from());
            if (first != null && range.contains(first)) {
                found.addAll(itsReaders);
            }
        });
    }

    private void replaceSpans(Entry entry, Map<String, List<Span>> spans, boolean readsEverything) {
        entry.spans.forEach((share, old) -> old.forEach(span -> {
            Readers readers = Objects.requireNonNull(byShare.get(share));
            readers.ofKind(span).computeIfPresent(span, (same, set) -> set.remove(entry) && set.isEmpty() ? null : set);
            if (readers.ofKeys.isEmpty() && readers.ofRanges.isEmpty()) {
                byShare.remove(share);
            }
        }));
        entry.spans = spans;
        spans.forEach((share, read) -> read.forEach(span -> byShare.computeIfAbsent(share, name -> new Readers())
                .ofKind(span)
                .computeIfAbsent(span, same -> new LinkedHashSet<>())
                .add(entry)));
        if (readsEverything) {
            readingEverything.add(entry);
        } else {
            readingEverything.remove(entry);
        }
    }
}
