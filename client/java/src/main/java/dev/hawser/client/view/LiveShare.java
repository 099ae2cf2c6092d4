package dev.hawser.client.view;

import static dev.hawser.kernel.runtime.Invariants.invariant;

import dev.hawser.client.copy.ContentsEditor;
import dev.hawser.client.copy.Pages;
import dev.hawser.client.raw.ShareCopy;
import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.keys.KeyRanges;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Doubt;
import dev.hawser.kernel.objects.LogEntry;
import dev.hawser.kernel.objects.TxId;
import dev.hawser.kernel.values.KeyForm;
import dev.hawser.kernel.wire.Section;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An open share as the loop sees it: its copy as of the last whole frame, and the edits of the frame under way. */
final class LiveShare {
    /** Whether the share's copy follows the frames. */
    enum Standing {
        /** The gateway has opened it, and the next frame brings its first copy. */
        JOINING,
        CURRENT,
        /** It is open here, but was left out when the session began, and has to be opened there again. */
        ADRIFT,
        /** It is unavailable, and the session's frames go on without it. */
        ASIDE,
        /** It was adrift or aside, and the next frame brings it up to date. */
        REJOINING
    }

    final ShareHandle handle;
    final String name;
    Standing standing = Standing.JOINING;

    /** Whether the application has been given the handle. */
    boolean handedOut;

    /** Whether views leave it out. That lasts from when it is set aside until it follows the frames again, and fits the other shares. */
    boolean unavailable;

    /** The view that its copy is at, while it is aside or adrift. */
    long asideAt;

    /** Whether the gateway has been asked to bring it back from aside, or for a copy of other ranges, and has not answered. */
    boolean askedBack;

    /** The group that the gateway last said it is in, or 0. */
    int group;

    /** Its place among the copies of the latest view, if that has it. */
    int slot;

    /** The keys that frames are applied to. They differ from the copy's only while a new copy is staged. */
    KeyRanges ranges = KeyRanges.ALL;

    /** See {@link ShareCopy#metForms}. These too go with the staged copy. */
    Set<KeyForm> metForms = Set.of();

    private final long generation;
    private final long seed;
    private final Executor helper;
    private ShareCopy copy;
    private List<Doubt> doubts = List.of();

    /** Has the copy and, while a frame is staged, that frame's changes too. */
    private ContentsEditor editor;

    private boolean staging;
    private boolean stagedCatchUp;
    private boolean stagedNetChange;
    private boolean stagedDoubts;

    LiveShare(ShareHandle handle, long joinedAt, Executor helper) {
        this.helper = helper;
        seed = joinedAt + handle.id();
        editor = new ContentsEditor(Pages.EMPTY, seed, helper);
        this.handle = handle;
        name = handle.name();
        generation = handle.identity().generation();
        copy = ShareCopy.of(name, generation, Pages.EMPTY);
    }

    ShareCopy copy() {
        return copy;
    }

    /** Those of a copy that has been set aside do not count, as no view will hold it. */
    List<Doubt> doubts() {
        return unavailable && standing != Standing.CURRENT ? List.of() : doubts;
    }

    boolean hasInDoubt(TxId id) {
        return doubts().stream().anyMatch(doubt -> doubt.id().equals(id));
    }

    /** Tells whether a copy of other ranges may be on its way. */
    boolean mayChangeRanges() {
        return !copy.ranges().isAll() && (askedBack || !ranges.equals(copy.ranges()));
    }

    boolean isStaging() {
        return staging;
    }

    /** Tells whether an entry of the frame under way begins or ends a doubt. */
    boolean hasStagedDoubts() {
        return stagedDoubts;
    }

    /** Has the frame's changes go to these objects, in place of the copy's. */
    void stageFrom(Pages pages) {
        editor = new ContentsEditor(pages, seed, helper);
        staging = true;
        stagedCatchUp = true;
    }

    Pages staged() {
        return editor.fold();
    }

    /** Takes a section as it was sent, and tells whether it has the first key of some form. */
    boolean meetFormsIn(Section sent) {
        if (!ranges.hasForms()) {
            return false;
        }
        Set<KeyForm> news =
                sent.samples(ranges, form -> !metForms.contains(form)).keySet();
        if (!news.isEmpty()) {
            metForms = Stream.concat(metForms.stream(), news.stream()).collect(Collectors.toUnmodifiableSet());
        }
        return !news.isEmpty();
    }

    /** Takes the gateway's word for which forms are in use, and tells whether that is news. */
    boolean meetForms(List<KeyForm> inUse, List<KeyForm> unused) {
        Set<KeyForm> before = metForms;
        metForms = Stream.concat(before.stream(), inUse.stream())
                .filter(form -> !unused.contains(form))
                .collect(Collectors.toUnmodifiableSet());
        return !metForms.equals(before);
    }

    /** Applies a section to the staged copy, and returns the time of its last entry, or 0. */
    long stage(Section section, long viewTime) {
        if (section.kind() == Section.Kind.FRESH_COPY) {
            stageFrom(Pages.EMPTY);
        }
        staging = true;
        if (section.kind() == Section.Kind.NET_CHANGE && !stagedCatchUp) {
            // A process that is short of time gets these. Merging each into the pages would put it further behind.
            stagedNetChange = true;
            stagedDoubts |= editor.apply(section.data());
            return 0;
        } else if (section.kind() != Section.Kind.ENTRIES) {
            stagedCatchUp = true;
            editor.applyInBulk(section.data());
            return 0;
        }
        long time = 0;
        var change = new ChangeCursor();
        for (ByteReader in = section.data().reader(); in.hasMore(); ) {
            time = LogEntry.readTime(in);
            if (time <= viewTime) {
                invariant(
                        stagedCatchUp || stagedNetChange, "an entry at %d comes after the view at %d", time, viewTime);
            }
            int start = in.skipBytes();
            stagedDoubts |= editor.apply(change, in.array(), start, in.position());
        }
        return time;
    }

    /** Makes the staged copy the share's copy, and tells whether its doubts have changed. */
    boolean keepStaged() {
        List<Doubt> before = doubts();
        boolean mayChangeDoubts = stagedCatchUp || stagedDoubts;
        copy = mayChangeDoubts
                ? ShareCopy.of(name, generation, editor.fold())
                : new ShareCopy(name, generation, editor.freeze(), before);
        copy = copy.within(ranges, metForms);
        doubts = copy.doubts();
        standing = Standing.CURRENT;
        endStaging();
        return mayChangeDoubts && !doubts().equals(before);
    }

    void dropStaged() {
        ranges = copy.ranges();
        metForms = copy.metForms();
        editor = new ContentsEditor(copy.pages(), seed, helper);
        endStaging();
    }

    /** Expects all that has changed since it was set aside. */
    void stageCatchUp() {
        staging = true;
        stagedCatchUp = true;
    }

    /** Stops following the frames, which have reached the view. The copy is kept only so that its return can be a net change. */
    void setAside(long view) {
        asideAt = standing == Standing.CURRENT ? view : asideAt;
        standing = Standing.ASIDE;
        unavailable = true;
        dropStaged();
    }

    /** Is left out of a session that resumes at the view. */
    void setAdrift(long view) {
        asideAt = standing == Standing.CURRENT ? view : asideAt;
        standing = Standing.ADRIFT;
    }

    private void endStaging() {
        staging = false;
        stagedCatchUp = false;
        stagedNetChange = false;
        stagedDoubts = false;
    }
}
