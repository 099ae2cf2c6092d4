package dev.hawser.client.raw;

import dev.hawser.client.copy.Pages;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.Span;
import dev.hawser.kernel.lookup.Selection;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.ListOrder;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKey;
import dev.hawser.kernel.values.CollectionKind;
import dev.hawser.kernel.values.KnownFields;
import dev.hawser.kernel.values.LeaseNote;
import dev.hawser.kernel.values.TimeSpellings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one run of a transaction reads, guards and writes in one share. Reads see its own writes. For one thread. */
public final class ShareWriter implements ShareReader {
    private ShareCopy base;
    private final Consumer<Key> onDoubt;
    private final RunScope run;
    private final ReadSet reads;
    private List<Guard> guards = List.of();
    private Set<Key> guardedOnce = Set.of();
    private Map<Key, Predicate<byte[]>> conditions = Map.of();
    private final List<Write> writes = new ArrayList<>(4);
    private final KeyTable writtenKeys = new KeyTable();

    /** For each of the written keys, the writes that name it. */
    private final List<List<Write>> writesByKey = new ArrayList<>(4);

    /** Indexes into {@link #writes}: appends that the transaction took out again, and the deletes that did it. */
    private @Nullable BitSet cancelled;

    /** Whether some write is to a queue or list, and so changes keys that it does not name. */
    private boolean writesUnnamedKeys;

    /** The orders of the lists in which it places or removes elements. */
    private Set<KeyRange> editedOrders = Set.of();

    private @Nullable Preview preview;
    private OtherForms otherForms = OtherForms.NONE;
    private boolean hasFalseGuard;

    /** What it has of a share that is not open, and how it gets more. */
    private @Nullable Remote remote;

    private record Remote(PartialCopy copy, PartialCopy.Source source) {}

    /** That of the collection which was used last. A read of a remote share brings the key that it needs. */
    private @Nullable KeyTypeCheck keyCheck;

    /** How each map and set was first used. */
    private final Map<String, KeyTypeCheck> firstUses = new HashMap<>(4);

    private Set<Guard.Declaration> declarations = Set.of();

    private @Nullable BlindRemovals removals;

    private boolean usesTwoKeyTypes;

    /** The last few objects looked up. A put compares with what the body has just read, and a look-up makes a copy. */
    private final @Nullable Found[] lately = new Found[4];

    private int lookUps;

    @SuppressWarnings("ArrayRecordComponent")
    private record Found(Key key, byte @Nullable [] object) {}

    /** Starts on a copy. A read of a key that is in doubt is recorded and then passed to the handler, which must throw. */
    public ShareWriter(ShareCopy base, Consumer<Key> onDoubt) {
        this(base, onDoubt, new RunScope());
    }

    /** Does the same for one of the shares of a run. */
    public ShareWriter(ShareCopy base, Consumer<Key> onDoubt, RunScope run) {
        this(base, onDoubt, run, new ReadSet());
    }

    /** Starts on a share that is not open. A fetch waits for doubts to end, so it meets none. */
    public ShareWriter(PartialCopy copy, PartialCopy.Source source, RunScope run) {
        this(copy.copy(), key -> {}, run);
        remote = new Remote(copy, source);
    }

    private ShareWriter(ShareCopy base, Consumer<Key> onDoubt, RunScope run, ReadSet reads) {
        this.run = run;
        this.reads = reads;
        this.base = base;
        this.onDoubt = onDoubt;
    }

    @Override
    public byte @Nullable [] get(Key key) {
        dependOn(key);
        return peek(key);
    }

    @Override
    public void scan(KeyRange range, BiPredicate<Key, byte[]> visitor) {
        load(Selection.of(range));
        Scans.visit(pages(), range, visitor, this::dependOn);
    }

    @Override
    public void load(Selection selection) {
        if (remote == null) {
            return;
        }
        for (KeyRange order : editedOrders) {
            if (order.overlaps(selection.range())) {
                fetch(remote, Selection.of(order));
            }
        }
        fetch(remote, selection);
        if (keyCheck != null && keyCheck.keys.range().overlaps(selection.range())) {
            keyCheck.require(base.name(), remote.copy.sampleFor(keyCheck.keys));
        }
    }

    @Override
    public void loadAll(List<Key> keys) {
        List<Key> missing = keys;
        while (remote != null) {
            missing = remote.copy.missingOf(missing);
            if (missing.size() <= 1) {
                return;
            }
            fetchOnce(remote, Selection.ofKeys(missing));
        }
    }

    public boolean isRemote() {
        return remote != null;
    }

    /** Notes that a map or set is used, and tells whether the run has used any with two types of key. */
    boolean noteUse(KeyTypeCheck check) {
        if (!check.equals(keyCheck)) {
            keyCheck = check;
            CollectionKind kind = check.keys.kind();
            String name = kind.isSet() ? check.keys.name() + "/" : check.keys.name();
            KeyTypeCheck first = firstUses.putIfAbsent(name, check);
            usesTwoKeyTypes |= first != null && (first.keys.kind() != kind || !Objects.equals(first.form, check.form));
        }
        return usesTwoKeyTypes;
    }

    /** Returns the key that reads of a remote collection have brought to show its type of key, or null. */
    @Nullable
    Key fetchedSampleOf(CollectionKey collection) {
        return remote == null ? null : remote.copy.sampleFor(collection);
    }

    /** Tells whether the collection may have keys, though the run knows of none, or only of strays outside its ranges. */
    boolean mayLackSampleOf(CollectionKey collection) {
        return remote != null
                ? !remote.copy.hasRead(collection)
                : base.contents().anyKeyIn(collection.range()) != null;
    }

    /** Notes what the leader must know of the program's types, to check the run's blind writes against those that it has not seen. */
    public void declare(Guard.Declaration declaration) {
        declarations = declarations.isEmpty() ? new LinkedHashSet<>() : declarations;
        declarations.add(declaration);
    }

    /**
     * Says that the run's writes of the key may remove only these fields. The caller judges the snapshot's object, which {@link #look} shows.
     * If a later one has another field, the body runs again. The write stays blind otherwise.
     */
    public void removesOnly(Key key, KnownFields known) {
        if (base.firstInDoubt(key) != null) {
            // The commit in doubt may be older than the snapshot, so neither this copy nor the leader would show its
            // fields.
            dependOn(key);
        } else if (!hasRead(key)) {
            removals = removals == null ? new BlindRemovals() : removals;
            removals.add(key, known);
        }
    }

    /** Returns the guards for what {@link #removesOnly} was told. If the cluster cannot check those yet, the keys count as read instead. */
    public List<Guard> guardRemovals(boolean canClusterCheck) {
        if (removals != null && !canClusterCheck) {
            removals.spans().forEach(reads::add);
        }
        return removals == null ? List.of() : removals.guards(this::hasRead);
    }

    /** Leaves out the form of a collection in which the run has read an entry, since that is still there at commit. */
    public Set<Guard.Declaration> declarations() {
        if (declarations.isEmpty() || writes.isEmpty()) {
            return Set.of();
        }
        for (Found found : lately) {
            if (found != null && found.object != null && hasRead(found.key)) {
                declarations.removeIf(each -> each instanceof Guard.KeysOfForm keys
                        && keys.form().range().contains(found.key));
            }
        }
        return declarations;
    }

    @Override
    public @Nullable Key otherSpellingOf(Key key) {
        if (peek(key) != null) {
            return null;
        }
        Key other = base.otherSpellingOf(key);
        if (other == null && (remote != null || !base.ranges().formsFor(key).isEmpty())) {
            other = otherSpellingAtLeader(key);
        } else if (other != null) {
            dependOnSample(other);
        }
        return other == null || base.ranges().firstOutside(other) != null || get(other) != null ? other : null;
    }

    private @Nullable Key otherSpellingAtLeader(Key key) {
        if (remote != null && run.assumptions == null && remote.copy.sampleInPlaceOf(key) == null) {
            // Only a fetch of this very key has the leader search, even if a range has shown that it is absent.
            fetchOnce(remote, Selection.of(key));
        }
        Key sample = remote == null ? null : remote.copy.sampleInPlaceOf(key);
        if (sample == null) {
            var finding = assume(key, found -> found.sample() != null && TimeSpellings.areAlike(key, found.sample()));
            sample = finding == null ? null : finding.sample();
        }
        return sample != null && TimeSpellings.areAlike(key, sample) ? sample : null;
    }

    /** See {@link Assumptions#assume}. */
    Assumptions.@Nullable Finding assume(Key key, Predicate<Assumptions.Finding> isRefutedBy) {
        return run.assumptions == null ? null : run.assumptions.get().assume(placeOf(key), isRefutedBy);
    }

    private Assumptions.Place placeOf(Key key) {
        return new Assumptions.Place(new ShareIdentity(base.name(), base.generation()), key);
    }

    private void spareChecksOf(Key key, PartialCopy copy) {
        CollectionKey collection = CollectionKey.owning(key);
        if (run.assumptions == null || collection == null || isUnfetched(key)) {
            return;
        }
        Assumptions assumptions = run.assumptions.get();
        assumptions.onFetched(
                placeOf(KeyTypeCheck.probeOf(collection)),
                () -> new Assumptions.Finding(null, copy.sampleFor(collection)));
        Key sample = inBase(key) != null ? key : copy.sampleInPlaceOf(key);
        if (sample != null) {
            assumptions.onFetched(
                    placeOf(key), () -> new Assumptions.Finding(inBase(key), sample.equals(Key.EMPTY) ? null : sample));
        }
    }

    private void fetch(Remote from, Selection selection) {
        Selection rest = selection;
        for (KeyRange missing = from.copy.missingOf(rest); missing != null; missing = from.copy.missingOf(rest)) {
            int limit = rest.limit();
            if (limit < Integer.MAX_VALUE && !missing.equals(rest.range())) {
                for (Map.Entry<Key, byte[]> entry : Scans.select(pages(), rest)) {
                    limit -= missing.contains(entry.getKey()) ? 0 : 1;
                }
            }
            if (limit == 0) {
                return;
            }
            rest = new Selection(missing, limit, rest.backwards());
            fetchOnce(from, rest);
        }
    }

    private void fetchOnce(Remote from, Selection selection) {
        from.source.fetch(selection);
        base = from.copy.copy();
        preview = preview == null ? null : new Preview(base.contents()).after(writes);
        Arrays.fill(lately, null);
        spareChecksOf(selection.range().from(), from.copy);
    }

    @Override
    public void dependOn(Span span) {
        for (KeyRange order : editedOrders) {
            // The preview of a place rests on its element and its anchor, wherever in the order those are.
            if (order.overlaps(Selection.of(span).range())) {
                read(order);
            }
        }
        read(span);
    }

    private void read(Span span) {
        if (remote != null) {
            load(Selection.of(span));
        }
        if (span instanceof KeyRange range && base.ranges().firstOutside(range) != null) {
            // With other objects in the open parts, a scan would reach its limit there, and not throw.
            base.ranges().within(range).forEach(reads::add);
        }
        base.requireOpen(span);
        reads.add(span);
        Key doubtful = base.firstInDoubt(span);
        if (doubtful != null) {
            onDoubt.accept(doubtful);
        }
    }

    @Override
    public Pages pages() {
        return writes.isEmpty() ? base.pages() : previewed().pages();
    }

    /** Returns an object without counting it as read, or null if it is absent or has not been fetched. Nothing may rest on the answer alone. */
    public byte @Nullable [] peek(Key key) {
        return writesUnnamedKeys || hasWritten(key) ? previewed().get(key) : inBase(key);
    }

    /**
     * Returns the object that a write is about to meet, without counting it as read. One that has not been fetched may be given as absent.
     * If it then turns out to matter, this run is never sent, and the next is given the object.
     */
    public byte @Nullable [] look(Key key, Predicate<byte[]> matters) {
        if (!isUnfetched(key)) {
            return peek(key);
        }
        List<Write> own = List.copyOf(writesTo(key));
        byte[] assumed = Effects.objectAfter(own, null);
        // The run's writes may make an object matter that would not by itself.
        return Effects.objectAfter(own, lookInBase(key, stored -> {
            byte[] met = Effects.objectAfter(own, stored);
            return met != null && !Arrays.equals(met, assumed) && matters.test(met);
        }));
    }

    /** Does what {@link #look} does, but leaves out this run's writes. */
    public byte @Nullable [] lookInBase(Key key, Predicate<byte[]> matters) {
        if (isUnfetched(key)) {
            if (run.assumptions != null) {
                var finding = assume(key, found -> found.object() != null && matters.test(found.object()));
                return finding == null ? null : finding.object();
            }
            load(Selection.of(key));
        }
        return inBase(key);
    }

    /**
     * Tells whether the snapshot's object, or its absence, passes a test, and counts the key as read. One that has not been fetched is taken to
     * pass. If it then does not, this run is never sent, and the next is told so.
     */
    public boolean passes(Key key, Predicate<byte @Nullable []> test) {
        if (run.assumptions == null || !isUnfetched(key)) {
            dependOn(key);
            return test.test(inBase(key));
        }
        reads.add(key);
        var finding = assume(key, found -> !test.test(found.object()));
        return finding == null || test.test(finding.object());
    }

    private boolean isUnfetched(Key key) {
        return remote != null && remote.copy.missingOf(Selection.of(key)) != null;
    }

    /**
     * Counts a key as read whose object the body is not given, but a write rests on. It fetches nothing: {@link #look} shows what matters of
     * the object, and the leader finds it if that is not the snapshot's.
     */
    public void restOn(Key key) {
        if (remote == null) {
            dependOn(key);
        } else {
            reads.add(key);
        }
    }

    /** A key of another form may lie outside the open ranges. */
    void dependOnSample(Key sample) {
        if (base.ranges().firstOutside(sample) == null) {
            dependOn(sample);
        } else {
            reads.add(sample);
        }
    }

    /** Counts a span as read whose objects have changed since the snapshot, so that a turn will claim it. */
    public void loseOn(Span span) {
        reads.add(span);
    }

    public RunScope run() {
        return run;
    }

    public List<Span> spansRead() {
        return reads.spans();
    }

    public boolean hasRead(Key key) {
        return reads.contains(key);
    }

    /** Tells whether it has read the key, and there was an object. */
    public boolean hasFound(Key key) {
        return hasRead(key) && inBase(key) != null;
    }

    /** Returns the writes so far that name the key. */
    public List<Write> writesTo(Key key) {
        int number = writtenKeys.find(key);
        return number < 0 ? List.of() : writesByKey.get(number);
    }

    /** Tells whether it has deleted a leased entry since it last wrote the note, which ends the lease. */
    public boolean endsLease(LeaseNote note) {
        return writesTo(note.entry()).stream().anyMatch(Change.Delete.class::isInstance)
                && LeaseNote.endedBy(writes).contains(note.key());
    }

    private boolean hasWritten(Key key) {
        return writtenKeys.find(key) >= 0;
    }

    /** Adds a guard, which the leader checks against the state before all of this transaction's writes. */
    public void guard(Guard guard) {
        base.requireOpen(guard.key());
        guards = guards.isEmpty() ? new ArrayList<>() : guards;
        guards.add(guard);
    }

    /** Adds a guard that a body may ask for any number of times, unless its key has been given one in this way. */
    public void guardOnce(Guard guard) {
        guardedOnce = guardedOnce.isEmpty() ? new HashSet<>() : guardedOnce;
        if (guardedOnce.add(guard.key())) {
            guard(guard);
        }
    }

    /** Adds a guard that stands for a condition on the object as the program reads it. Should the leader deny it, the condition decides. */
    public void guard(Guard guard, Predicate<byte[]> condition) {
        guard(guard);
        addCondition(guard.key(), condition);
    }

    /** Adds to what decides whether a denial on the key is a false guard. */
    public void addCondition(Key key, Predicate<byte[]> condition) {
        conditions = conditions.isEmpty() ? new HashMap<>() : conditions;
        conditions.merge(key, condition, (earlier, later) -> later.and(earlier));
    }

    /** Has the leader deny the attempt with the key's object, for a condition of which no stored form is known to be true. */
    public void askAbout(Key key, Predicate<byte[]> condition) {
        guard(new Guard.Presence(key, true));
        guard(new Guard.Presence(key, false), condition);
    }

    /**
     * Dooms the run for a guard that is false on what it has read. That may be stale, so the abort is left to the leader, with guards that
     * cannot both hold. It checks reads first, and so has the body run again if the object has changed.
     */
    public void failGuard(Key key) {
        askAbout(key, object -> false);
        hasFalseGuard = true;
        run.hasFalseGuard = true;
    }

    public boolean hasFalseGuard() {
        return hasFalseGuard;
    }

    /** Returns the conditions that its guards stand for, by key. */
    public Map<Key, Predicate<byte[]>> conditions() {
        return conditions;
    }

    /** Takes what the call's earlier attempts have learned. */
    public void expect(OtherForms learned) {
        otherForms = learned;
    }

    /** Tells whether a condition on the key is left to the leader, which sees the object as it is before this run's writes. */
    public boolean leavesGuardToLeader(Key key) {
        return !otherForms.equals(OtherForms.READ_INSTEAD) && !hasWritten(key) && !hasRead(key);
    }

    /** Tells the same of a computed update, which also sees those that the run has left to the leader before. */
    public boolean leavesUpdateToLeader(Key key) {
        List<Write> earlier = writesTo(key);
        return earlier.isEmpty()
                ? leavesGuardToLeader(key)
                : earlier.get(earlier.size() - 1) instanceof Write.Compute && !hasRead(key);
    }

    /**
     * Tells whether it has fetched an object only after leaving an update of it to the leader. If the leader would refuse that object's stored
     * form, the body has seen it without the update. No leader notices that in a run that throws or waits.
     */
    public boolean mayHaveMissedOwnUpdate() {
        return remote != null
                && !otherForms.equals(OtherForms.READ_INSTEAD)
                && writes.stream().anyMatch(write -> write instanceof Write.Compute && hasRead(write.key()));
    }

    /** Returns the object that the leader most likely has, without counting it as read. */
    public byte @Nullable [] likelyAtLeader(Key key) {
        byte[] denied = otherForms.at(base.name(), key);
        return denied != null ? denied : peek(key);
    }

    public void write(Write write) {
        base.requireOpen(write.key());
        // An append has no key until it commits, so a delete of the key that it is previewed under would miss it.
        Integer append = write instanceof Change.Delete && preview != null ? preview.appendAt(write.key()) : null;
        if (append != null) {
            cancelled = cancelled == null ? new BitSet() : cancelled;
            cancelled.set(append);
            cancelled.set(writes.size());
        }
        writes.add(write);
        int number = writtenKeys.add(write.key());
        if (number == writesByKey.size()) {
            writesByKey.add(new ArrayList<>(1));
        }
        writesByKey.get(number).add(write);
        writesUnnamedKeys |= write.changesAnOrder();
        if (write instanceof Write.Place || write instanceof Write.Unplace) {
            editedOrders = editedOrders.isEmpty() ? new LinkedHashSet<>() : editedOrders;
            editedOrders.add(new ListOrder(write.key()).keys());
        }
    }

    @Override
    public ShareCopy base() {
        return base;
    }

    /** Returns a key that has been read and has another value in a later copy, or null if there is none. */
    public @Nullable Key firstChangedRead(ShareCopy later) {
        return later.equals(base) ? null : reads.firstChanged(base.contents(), later.contents());
    }

    /** Returns a key that has been read and is in doubt in the copy, or null if there is none. */
    public @Nullable Key firstDoubtfulRead(ShareCopy copy) {
        for (Span span : reads.spans()) {
            Key doubtful = copy.firstInDoubt(span);
            if (doubtful != null) {
                return doubtful;
            }
        }
        return null;
    }

    /** Tells whether a doubt on something that has been read has begun or ended by a later copy. */
    public boolean hasOtherDoubtsIn(ShareCopy later) {
        return !later.doubts().equals(base.doubts())
                && reads.spans().stream()
                        .anyMatch(span -> !Objects.equals(base.firstInDoubt(span), later.firstInDoubt(span)));
    }

    /** Tells whether a later copy has other ranges open or has met other forms, so that a read may throw in only one of the two. */
    public boolean hasOtherRangesIn(ShareCopy later) {
        return !later.ranges().equals(base.ranges()) || !later.metForms().equals(base.metForms());
    }

    /** Returns its reads alone, as if they had been made on a later copy that answers them alike. */
    public ShareWriter readsOn(ShareCopy later) {
        return later.equals(base) ? this : new ShareWriter(later, onDoubt, run, reads);
    }

    /** Returns this share's part of the attempt, given the share's number. Nothing may be added afterwards. */
    public Part toPart(int share) {
        List<Write> kept = writes;
        if (cancelled != null) {
            kept = new ArrayList<>();
            for (int i = cancelled.nextClearBit(0); i < writes.size(); i = cancelled.nextClearBit(i + 1)) {
                kept.add(writes.get(i));
            }
        }
        return new Part(share, reads.spans(), guards, kept);
    }

    /** Does what {@link #peek} does, but leaves out this run's writes. */
    public byte @Nullable [] inBase(Key key) {
        for (Found found : lately) {
            if (found != null && found.key.hashCode() == key.hashCode() && found.key.equals(key)) {
                return found.object;
            }
        }
        byte[] object = base.contents().get(key);
        lately[lookUps++ & (lately.length - 1)] = new Found(key, object);
        return object;
    }

    private Preview previewed() {
        if (preview == null) {
            preview = new Preview(base.contents());
        }
        return preview.after(writes);
    }
}
