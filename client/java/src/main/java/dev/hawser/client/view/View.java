package dev.hawser.client.view;

import dev.hawser.Share;
import dev.hawser.ShareNotOpenException;
import dev.hawser.ShareUnavailableException;
import dev.hawser.client.connection.Moment;
import dev.hawser.client.raw.RawSnapshot;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.runtime.Loop;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The open shares at one time. It points to no other view, so holding it pins one old copy and no chain. */
public final class View implements RawSnapshot {
    private final Loop loop;
    private final Object origin;
    private final Layout layout;
    private final @Nullable ShareCopy[] copies;
    private final Stamp stamp;

    private View(Loop loop, Object origin, Layout layout, @Nullable ShareCopy[] copies, Stamp stamp) {
        this.loop = loop;
        this.origin = origin;
        this.layout = layout;
        this.copies = copies;
        this.stamp = stamp;
    }

    @Override
    public Object origin() {
        return origin;
    }

    static View empty(Loop loop) {
        var stamp = new Stamp(0, Moment.now(loop), Set.of());
        return new View(loop, new Object(), new Layout(List.of(), Map.of(), List.of()), new ShareCopy[0], stamp);
    }

    /** Returns a view of just these shares, which has only the names of those that are unavailable. */
    View of(Collection<LiveShare> shares, Stamp next) {
        List<ShareHandle> unavailable = new ArrayList<>(0);
        List<ShareHandle> handles = new ArrayList<>();
        Map<String, Integer> slots = new HashMap<>();
        for (LiveShare share : shares) {
            if (!share.unavailable) {
                share.slot = handles.size();
                slots.put(share.name, share.slot);
                handles.add(share.handle);
            } else if (!share.handle.isClosed()) {
                unavailable.add(share.handle);
            }
        }
        return new View(loop, origin, new Layout(handles, slots, unavailable), new ShareCopy[handles.size()], next)
                .updated(shares, next);
    }

    /** Returns a view of the same shares, some of which have changed. */
    View updated(Collection<LiveShare> changed, Stamp next) {
        @Nullable ShareCopy[] nextCopies = changed.isEmpty() ? copies : copies.clone();
        for (LiveShare share : changed) {
            if (!share.handle.isClosed() && !share.unavailable) {
                nextCopies[share.slot] = share.copy();
            }
        }
        return new View(loop, origin, layout, nextCopies, next);
    }

    View without(String share) {
        if (isUnavailable(share)) {
            List<ShareHandle> others = layout.unavailable.stream()
                    .filter(handle -> !handle.name().equals(share))
                    .toList();
            return new View(loop, origin, new Layout(layout.handles, layout.slots, others), copies, stamp);
        }
        if (!holds(share)) {
            return this;
        }
        @Nullable ShareCopy[] remaining = copies.clone();
        remaining[slotOf(share)] = null;
        return new View(loop, origin, layout, remaining, stamp);
    }

    /** Returns a view of the same time that holds nothing. */
    public View withoutShares() {
        return of(List.of(), stamp);
    }

    /** Returns this view less the shares that have been closed since it was made. */
    public View withoutClosedShares() {
        return without(ShareHandle::isClosed);
    }

    /** Returns this view less the shares that the application has closed. It keeps deleted ones, whose last commits a watcher may not have had. */
    public View withoutUnwantedShares() {
        return without(handle -> handle.isClosed() && !handle.isDeleted());
    }

    /** Returns the names of this view's shares, the unavailable ones included, that a later view lacks because they have been deleted. */
    public List<String> sharesDeletedBy(View later) {
        return allHandles()
                .filter(handle -> handle.isDeleted() && has(handle) && !later.has(handle))
                .map(ShareHandle::name)
                .toList();
    }

    private Stream<ShareHandle> allHandles() {
        return Stream.concat(layout.handles.stream(), layout.unavailable.stream());
    }

    private boolean has(ShareHandle handle) {
        return holds(handle.name()) ? handle(handle.name()).equals(handle) : layout.unavailable.contains(handle);
    }

    private View without(Predicate<ShareHandle> leftOut) {
        View view = this;
        for (List<ShareHandle> handles : List.of(layout.handles, layout.unavailable)) {
            for (ShareHandle handle : handles) {
                if (leftOut.test(handle)) {
                    view = view.without(handle.name());
                }
            }
        }
        return view;
    }

    @Override
    public long time() {
        return stamp.time;
    }

    @Override
    public Duration age() {
        // The clock's readings are rounded down, and an age may never be.
        return Duration.of(stamp.freshAt.microsUntil(Moment.now(loop)) + 1, ChronoUnit.MICROS);
    }

    /** Tells whether the view is known to hold every commit that was confirmed before the moment. */
    public boolean isFreshAfter(Moment moment) {
        return stamp.freshAt.isAfter(moment);
    }

    @Override
    public boolean holds(String share) {
        return find(share) != null;
    }

    @Override
    public ShareCopy reader(String share) {
        ShareCopy copy = find(share);
        if (copy == null) {
            throw isUnavailable(share) ? new ShareUnavailableException(share) : new ShareNotOpenException(share);
        }
        return copy;
    }

    public @Nullable ShareCopy find(String share) {
        int slot = slotOf(share);
        return slot < 0 ? null : copies[slot];
    }

    /** Returns the handle of a share that this view holds. */
    public ShareHandle handle(String share) {
        return layout.handles.get(slotOf(share));
    }

    @Override
    public Share share(String name) {
        return new CountedShare(handle(reader(name).name()).identity(), () -> {});
    }

    @Override
    public List<String> shares() {
        return layout.handles.stream()
                .map(ShareHandle::name)
                .filter(this::holds)
                .toList();
    }

    @Override
    public List<String> unavailableShares() {
        return isWhole()
                ? List.of()
                : layout.unavailable.stream().map(ShareHandle::name).toList();
    }

    /** Tells whether no share is unavailable. */
    public boolean isWhole() {
        return layout.unavailable.isEmpty();
    }

    public boolean isUnavailable(String share) {
        return !isWhole() && !holds(share) && unavailableShares().contains(share);
    }

    /** Tells whether some share shows a doubt in place of what the transaction writes. */
    public boolean isInDoubt(TxId id) {
        return !stamp.inDoubt.isEmpty() && stamp.inDoubt.contains(id);
    }

    @Override
    public String toString() {
        return "Snapshot at " + time();
    }

    private int slotOf(String share) {
        return layout.slots.getOrDefault(share, -1);
    }

    /** Where each share's copy is. Views share it until a share joins or leaves. */
    private record Layout(List<ShareHandle> handles, Map<String, Integer> slots, List<ShareHandle> unavailable) {}

    /**
     * What a view knows besides its shares.
     *
     * @param freshAt the view holds every commit that was confirmed before this moment
     */
    record Stamp(long time, Moment freshAt, Set<TxId> inDoubt) {}
}
