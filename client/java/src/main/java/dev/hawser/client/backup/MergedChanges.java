package dev.hawser.client.backup;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.bytes.ByteWriter;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The objects that many changes leave, in the order of their keys. It is an external merge sort, which keeps the order of the changes to each key. */
final class MergedChanges implements Iterator<Change.Put> {
    private static final int PIECES_PER_RUN = 256;

    /** Some consecutive changes, sorted by key. */
    private static final class Run {
        final int number;
        final Iterator<Supplier<Slice>> pieces;
        Iterator<Change> rest;
        Change head;

        Run(int number, List<Change> first, List<Supplier<Slice>> later) {
            this.number = number;
            pieces = later.iterator();
            rest = first.iterator();
            head = rest.next();
        }

        boolean advance() {
            if (!rest.hasNext() && pieces.hasNext()) {
                rest = decode(pieces.next().get()).iterator();
            }
            boolean hasMore = rest.hasNext();
            head = hasMore ? rest.next() : head;
            return hasMore;
        }
    }

    private final PriorityQueue<Run> runs = new PriorityQueue<>(
            Comparator.<Run, Key>comparing(run -> run.head.key()).thenComparingInt(run -> run.number));
    private Change.@Nullable Put next;

    MergedChanges(List<Supplier<Slice>> pieces, Spool.Scratch scratch, int runBytes) {
        List<Change> changes = new ArrayList<>();
        int bytes = 0;
        for (Supplier<Slice> piece : pieces) {
            if (bytes >= runBytes) {
                spill(changes, scratch, runBytes / PIECES_PER_RUN);
                changes.clear();
                bytes = 0;
            }
            Slice encoded = piece.get();
            changes.addAll(decode(encoded));
            bytes += encoded.length();
        }
        if (!changes.isEmpty()) {
            changes.sort(Comparator.comparing(Change::key));
            runs.add(new Run(runs.size(), changes, List.of()));
        }
    }

    private void spill(List<Change> changes, Spool.Scratch scratch, int pieceBytes) {
        changes.sort(Comparator.comparing(Change::key));
        List<Supplier<Slice>> pieces = new ArrayList<>();
        var out = new ByteWriter();
        for (int i = 1; i < changes.size(); i++) {
            changes.get(i).write(out);
            if (out.size() >= pieceBytes || i == changes.size() - 1) {
                pieces.add(scratch.keep(Slice.of(out.takeArray())));
            }
        }
        runs.add(new Run(runs.size(), List.of(changes.get(0)), pieces));
    }

    private static List<Change> decode(Slice encoded) {
        List<Change> changes = new ArrayList<>();
        for (ByteReader in = encoded.reader(); in.hasMore(); ) {
            changes.add(Change.read(in));
        }
        return changes;
    }

    @Override
    public boolean hasNext() {
        while (next == null && !runs.isEmpty()) {
            Key key = runs.element().head.key();
            byte[] object = null;
            while (!runs.isEmpty() && runs.element().head.key().equals(key)) {
                Run run = runs.remove();
                object = run.head.applyTo(object);
                if (run.advance()) {
                    runs.add(run);
                }
            }
            next = object == null ? null : new Change.Put(key, object);
        }
        return next != null;
    }

    @Override
    public Change.Put next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        Change.Put put = Objects.requireNonNull(next);
        next = null;
        return put;
    }
}
