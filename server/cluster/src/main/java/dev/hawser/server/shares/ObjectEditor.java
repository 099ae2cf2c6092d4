package dev.hawser.server.shares;

import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.keys.KeyHash;
import dev.hawser.kernel.keys.KeyRange;
import dev.hawser.kernel.keys.TreeEditor;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.ChangeCursor;
import dev.hawser.kernel.objects.Workpiece;
import dev.hawser.kernel.objects.Workspace;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A share's objects as one thread changes them. They are packed into {@link Page}s, and a tree has the pages' numbers by their bounds.
 * A number stays with a page when that is copied.
 *
 * <p><b>An overwrite touches no tree and allocates nothing.</b> The {@link PageIndex} leads to the page, and the record is replaced where it
 * lies. The tree also has each page's newest time, for validating ranges. Those times lag until a range needs them.
 *
 * <p><b>Freezing takes constant time.</b> A counter rises at each freeze, and a page is stamped with it when it is written. A page whose
 * stamp is not above the last freeze may be in a frozen table, so it is copied before it is changed. The same stamp tells whether the page
 * is already listed as lagging.
 *
 * <p>A write has two steps: {@link #seek} goes to a key, and {@link #put} or {@link #remove} then acts there.
 */
public final class ObjectEditor implements Workspace {
    /** Bringing so many pages' times into the tree takes a few milliseconds. */
    private static final int MAX_LAGGING = 8192;

    /** What a page or an object apart takes beyond its array's content and its key: the array's header, and a place in a tree. */
    private static final int BYTES_PER_ARRAY = 24 + Deletes.BYTES_IN_A_TREE;

    /** A number that has once been used keeps its place among the pages, and may have one in each list of numbers. */
    private static final int BYTES_PER_NUMBER = 32;

    /** All shares use these for their pages' numbers, so the collector has no object to visit for each page. */
    private static final Integer[] BOXED = IntStream.range(0, 1 << 12).boxed().toArray(Integer[]::new);

    private final TreeEditor<Integer> tree;
    private final PagesByNumber pages;

    /** The objects that are too large for a page. */
    private final TreeEditor<byte[]> apart;

    /** A fork serves for a few writes, so it has no use for an index, or for the times in its tree. */
    private final boolean isFork;

    /** A page may grow beyond its usual size to hold so many records. */
    private final int recordsPerPage;

    private final PageIndex byHash = new PageIndex();
    private final Numbers freeNumbers = new Numbers();
    private final Numbers lagging = new Numbers();

    /** It is odd from the first move of a write until the end of that write. */
    private final AtomicLong layout = new AtomicLong();

    private int size;
    private long releasedBytes;

    /** What its pages, its objects apart and their trees take. Each is counted when it is made, and not guessed from what it holds. */
    private long arrayBytes;

    private long stamp;
    private long frozenStamp;
    private long caughtUpStamp;

    // Where the last seek ended. Unless it has been placed, an absent key gets a page and an index only when it is put.
    private byte[] page = Page.NONE;
    private int index;
    private int hash;
    private int keyBytes;
    private boolean isPresent;
    private boolean isPlaced;
    private Key absentKey = Key.EMPTY;

    /** The number of the page at whose end the last new key went, or 0. Keys that come in order fill their pages with little copying. */
    private int appendedTo;

    /** Java has no instruction to prefetch, and the compiler drops a load unless its result is kept. */
    @SuppressWarnings("UnusedVariable")
    private int loaded;

    ObjectEditor(int recordsPerPage) {
        this(new TreeEditor<>(), new PagesByNumber(), new TreeEditor<>(), 0, 0, recordsPerPage, false);
    }

    private ObjectEditor(
            TreeEditor<Integer> tree,
            PagesByNumber pages,
            TreeEditor<byte[]> apart,
            int size,
            long frozenStamp,
            int recordsPerPage,
            boolean isFork) {
        this.tree = tree;
        this.pages = pages;
        this.apart = apart;
        this.size = size;
        this.frozenStamp = frozenStamp;
        this.recordsPerPage = recordsPerPage;
        this.isFork = isFork;
        stamp = frozenStamp + 1;
    }

    /** Returns its objects, to be read before the next change. */
    public ObjectTable table() {
        return new ObjectTable(tree, pages, apart, size);
    }

    int size() {
        return size;
    }

    ObjectTable freeze() {
        frozenStamp = stamp++;
        return new ObjectTable(tree.freeze(), pages.copy(), apart.freeze(), size);
    }

    /** A frozen table that will be given back, with the last freeze before it and its own. */
    record Loan(ObjectTable table, long stampBefore, long stamp) {}

    Loan lendPages() {
        long before = frozenStamp;
        ObjectTable table = freeze();
        return new Loan(table, before, frozenStamp);
    }

    /** Hears that nobody reads the table any more. Its pages can then be changed in place again, unless they have been frozen since. */
    void takeBack(Loan loan) {
        frozenStamp = frozenStamp == loan.stamp ? loan.stampBefore : frozenStamp;
    }

    /** Returns a copy in which writes can be tried out, in constant time. */
    public ObjectEditor fork() {
        frozenStamp = stamp++;
        var fork = new ObjectEditor(
                tree.freeze().edit(), pages.copy(), apart.freeze().edit(), size, frozenStamp, recordsPerPage, true);
        fork.arrayBytes = arrayBytes;
        return fork;
    }

    @Override
    public byte @Nullable [] get(Key key) {
        return seek(key) ? object() : null;
    }

    @Override
    public @Nullable Key firstIn(KeyRange range) {
        return table().firstIn(range);
    }

    @Override
    public @Nullable Key lastIn(KeyRange range) {
        return table().lastIn(range);
    }

    @Override
    public void apply(Change change) {
        seek(change.key());
        apply(change, 0);
    }

    /** Returns the length of the key's object, or -1 if it is absent. */
    public int sizeOf(Key key) {
        seek(key);
        return objectBytes();
    }

    boolean seek(Key key) {
        return seek(key.bytes(), 0, key.length(), key.hashCode());
    }

    /** Goes to the key that is in a part of an array, and tells whether it is present. */
    boolean seek(byte[] array, int from, int to, int keyHash) {
        hash = keyHash;
        keyBytes = to - from;
        isPresent = false;
        isPlaced = false;
        for (int place = byHash.first(keyHash); place >= 0; place = byHash.next(place)) {
            if (seekIn(pages.get(byHash.numberAt(place)), array, from, to)) {
                return true;
            }
        }
        absentKey = Key.wrap(to - from == array.length ? array : Arrays.copyOfRange(array, from, to));
        return !isAllIndexed() && seekIn(table().pageFor(absentKey), array, from, to);
    }

    private boolean seekIn(byte[] candidate, byte[] array, int from, int to) {
        page = candidate;
        index = Page.find(page, array, from, to, hash);
        isPresent = index >= 0;
        return isPresent;
    }

    /** Reads from the memory that a write will need. */
    int load() {
        return (int) caughtUpStamp + keyBytes + (page == Page.NONE ? 0 : 1) + (int) layout();
    }

    PageIndex index() {
        return byHash;
    }

    PagesByNumber pages() {
        return pages;
    }

    TreeEditor<Integer> tree() {
        return tree;
    }

    /** Tells whether a key that the index lacks is absent. */
    boolean isAllIndexed() {
        return byHash.size() == size;
    }

    /** Returns a number that stays the same only while no key comes, goes or moves, and no page is replaced. */
    long layout() {
        return layout.getPlain();
    }

    private void beginMoving() {
        layout.setOpaque(layout() | 1);
        VarHandle.storeStoreFence();
    }

    /** Must follow each write, before the layout is asked for again. */
    void endMoving() {
        if ((layout() & 1) != 0) {
            layout.setRelease(layout() + 1);
        }
    }

    /**
     * Tells whether a key is present, or returns null if only a seek can tell. It writes nothing, and may run while another thread changes
     * other keys. Whatever it has read is believed only if nothing has moved meanwhile.
     */
    @Nullable
    Boolean peek(byte[] array, int from, int to, int keyHash) {
        long before = layout.getAcquire();
        int number = PageIndex.guess(byHash.entries(), keyHash);
        boolean isSure;
        try {
            isSure = number == 0
                    ? isAllIndexed()
                    : Page.find(PagesByNumber.guess(pages.blocks(), number), array, from, to, keyHash) >= 0;
        } catch (IndexOutOfBoundsException amidAMove) {
            return null;
        }
        VarHandle.acquireFence();
        boolean hasStood = (before & 1) == 0 && layout.getOpaque() == before;
        return (isSure && hasStood) ? number != 0 : null;
    }

    /** Goes to a key that has been found in this layout. */
    void goToPresent(byte[] found, int slot, int length, int keyHash) {
        page = found;
        index = slot;
        hash = keyHash;
        keyBytes = length;
        isPresent = true;
    }

    /** Goes to the place that an absent key would take in this layout. */
    void goToAbsent(byte[] found, int slot, Key key, int keyHash) {
        goToPresent(found, slot, key.length(), keyHash);
        isPresent = false;
        isPlaced = true;
        absentKey = key;
    }

    /** Goes to the key by way of the tree, and so also finds the place that it would take. */
    private void search(Key key) {
        if (!seekIn(table().pageFor(key), key.bytes(), 0, key.length())) {
            index = Page.countBelow(page, key);
        }
    }

    /** Returns the time of the sought key, or 0 if it is absent. */
    long time() {
        return isPresent ? Page.time(page, index) : 0;
    }

    /** Returns the length of the sought object, or -1 if it is absent. */
    int objectBytes() {
        if (!isPresent) {
            return -1;
        }
        return Page.isApart(page, index)
                ? object().length
                : Page.objectEnd(page, index) - Page.objectStart(page, index);
    }

    private byte[] object() {
        return ObjectTable.objectAt(page, index, apart);
    }

    /** Copies the sought record, which must be present, unless its object is kept apart. */
    boolean tryCopyTo(KeptRecords kept) {
        if (Page.isApart(page, index)) {
            return false;
        }
        ObjectTable.writeRecord(page, index, apart, kept.roomFor(Page.room(page, index)));
        return true;
    }

    /** Starts the workpiece on the sought object, without copying that. */
    Workpiece lend(Workpiece workpiece) {
        if (!isPresent) {
            workpiece.setAbsent();
        } else if (Page.isApart(page, index)) {
            workpiece.set(object(), 0, objectBytes());
        } else {
            workpiece.set(page, Page.objectStart(page, index), Page.objectEnd(page, index));
        }
        return workpiece;
    }

    /** Makes a change to the sought key, and returns the length of its object afterwards, or -1. */
    int apply(Change change, long time) {
        boolean isWhole = change instanceof Change.Put || change instanceof Change.Delete;
        byte[] object = change.applyTo(isPresent && !isWhole ? object() : null);
        if (object == null) {
            remove();
            return -1;
        }
        put(time, object, 0, object.length);
        return object.length;
    }

    /** Does the same for an encoded change, with the help of a workpiece. */
    int apply(ChangeCursor change, long time, Workpiece object) {
        if (isPresent && Page.isApart(page, index)) {
            return apply(change.decode(), time);
        }
        if (isPresent && change.isPartial()) {
            own();
            if (lend(object).tryInPlace(change)) {
                Page.setTime(page, index, Math.max(time, time()));
                return object.length();
            }
        }
        lend(object).apply(change);
        if (!object.isPresent()) {
            remove();
            return -1;
        }
        put(time, object.array(), object.start(), object.start() + object.length());
        return object.length();
    }

    /** Gives the sought key the object that is in a part of an array. */
    void put(long time, byte[] object, int from, int to) {
        // Adds that commute can be applied out of time order. The key then keeps the later time.
        long latest = Math.max(time, time());
        int length = Page.recordBytes(keyBytes, to - from);
        int room = isPresent ? Page.room(page, index) : 0;
        releaseIfApart();
        if (Page.suits(length, room)) {
            own();
        } else if (isPresent) {
            makeRoom(Page.key(page, index), length);
        } else {
            if (!isPlaced) {
                search(absentKey);
            }
            makeRoom(absentKey, length);
        }
        Page.setTime(page, index, latest);
        Page.setObject(page, index, object, from, to);
        if (to - from > Page.MAX_OBJECT_BYTES) {
            apart.put(Page.key(page, index), Arrays.copyOfRange(object, from, to));
            arrayBytes += bytesOf(keyBytes, to - from);
        }
        if (length < room && !Page.suits(length, room)) {
            mergeIfSparse();
        }
    }

    /** Goes to the last page. */
    void seekEnd() {
        page = table().pageFor(KeyRange.ALL.to());
    }

    /** Tells whether a key is above all others. It must be at the last page. */
    boolean isBeyondEnd(byte[] array, int from, int to) {
        return Page.count(page) == 0 || Page.compare(page, Page.count(page) - 1, array, from, to) < 0;
    }

    /**
     * Adds such a key with an object that fits into a page, and stays at the last page. Unlike {@link #put}, it neither searches nor copies pages.
     *
     * @param moreBytes about how much more will be added in this way
     */
    void append(byte[] array, int keyStart, int keyEnd, long time, int from, int to, int moreBytes) {
        beginMoving();
        int length = Page.recordBytes(keyEnd - keyStart, to - from);
        int needed = Page.bytesFor(length);
        // A gap that holds no whole record would only be counted.
        int bytesToLeave = Page.bytesToLeaveIn(page) / needed * needed;
        if (needed + bytesToLeave <= Page.gapBytes(page)) {
            own();
        } else {
            if (Page.gapBytes(page) > page.length / 32 + bytesToLeave) {
                install(part(Page.bound(page), 0, Page.count(page)), page);
            }
            // A page that starts full would be split by its first new key.
            int fullBytes = Page.fullBytes(keyEnd - keyStart, recordsPerPage * needed / 8 * 7);
            int bytes = Math.max(needed, Math.min(fullBytes, needed + moreBytes));
            Key bound = Key.wrap(Arrays.copyOfRange(array, keyStart, keyEnd));
            page = install(Page.create(bound, bytes - bytes % needed), Page.NONE);
        }
        int last = Page.count(page);
        int keyHash = KeyHash.of(array, keyStart, keyEnd);
        Page.insert(page, last, keyHash, length);
        Page.setKey(page, last, array, keyStart, keyEnd);
        Page.setTime(page, last, time);
        Page.setObject(page, last, array, from, to);
        byHash.add(keyHash, Page.number(page));
        size++;
    }

    private void releaseIfApart() {
        if (isPresent && Page.isApart(page, index)) {
            releasedBytes += ShareObjects.heldBytes(keyBytes, objectBytes());
            arrayBytes -= bytesOf(keyBytes, objectBytes());
            apart.remove(Page.key(page, index));
        }
    }

    private void makeRoom(Key key, int length) {
        beginMoving();
        int count = Page.count(page);
        boolean isLast = !isPresent && index == count;
        boolean isInOrder = isLast && count > 0 && appendedTo == Page.number(page);
        int needed = Page.bytesFor(length);
        if (Page.hasRoomFor(page, length) && !(isPresent && length < Page.room(page, index))) {
            own();
            if (isPresent) {
                Page.remove(page, index);
            }
        } else {
            int others = bytesOfOthers();
            int meanBytes = (others + needed) / (isPresent ? count : count + 1);
            int spare = Page.fullBytes(Page.boundBytes(page), recordsPerPage * meanBytes) - others - needed;
            if (spare < 0 && others > 0) {
                split(isInOrder || count == 1 ? index : count / 2, key);
                search(key);
                makeRoom(key, length);
                return;
            }
            // The last gap may never be filled, so it is small beside the whole share.
            long gapInOrder = Math.min(Math.min(spare, 3 * (others + needed)), arrayBytes / 8);
            int gap = isInOrder ? (int) gapInOrder : others / 8;
            // Neighbours mostly have one size, so a gap that is no multiple of it would be wasted.
            rebuild(others + needed + gap - gap % needed);
        }
        Page.insert(page, index, hash, length);
        Page.setKey(page, index, key.bytes(), 0, key.length());
        if (!isPresent) {
            size++;
            appendedTo = isLast ? Page.number(page) : 0;
            if (!isFork) {
                byHash.add(hash, Page.number(page));
            }
        }
    }

    /** Removes the sought key, if it is present. */
    void remove() {
        if (!isPresent) {
            return;
        }
        beginMoving();
        size--;
        byHash.remove(hash, Page.number(page));
        releaseIfApart();
        int others = bytesOfOthers();
        if (others == 0) {
            drop();
        } else if (Page.isTooLargeFor(page, others)) {
            rebuild(others + others / 8);
            mergeIfSparse();
        } else {
            own();
            Page.remove(page, index);
        }
    }

    /** Returns the lowest key of the range that was written after the time, or null. It passes over the pages that are older. */
    @Nullable
    Key firstAfter(KeyRange range, long time) {
        catchUp();
        byte[] next = table().pageFor(range.from());
        while (true) {
            int end = Page.newest(next) > time ? Page.countBelow(next, range.to()) : 0;
            for (int each = end == 0 ? 0 : Page.countBelow(next, range.from()); each < end; each++) {
                if (Page.time(next, each) > time) {
                    return Page.key(next, each);
                }
            }
            Key above = Page.bound(next).successor();
            Key bound = above.compareTo(range.to()) < 0 ? tree.firstAfter(new KeyRange(above, range.to()), time) : null;
            if (bound == null) {
                return null;
            }
            next = table().pageFor(bound);
        }
    }

    private void catchUp() {
        while (lagging.count > 0) {
            byte[] late = pages.get(lagging.pop());
            if (Page.number(late) != 0) {
                tree.put(Page.bound(late), Page.newest(late), boxed(Page.number(late)));
            }
        }
        caughtUpStamp = stamp++;
    }

    private int bytesOfOthers() {
        return Page.bytesOf(page, 0, index) + Page.bytesOf(page, isPresent ? index + 1 : index, Page.count(page));
    }

    /** Makes the sought page one that may be changed. */
    private void own() {
        if (Page.stamp(page) <= frozenStamp) {
            page = install(page.clone(), page);
        } else if (Page.stamp(page) <= caughtUpStamp) {
            mark(page, Page.number(page), Page.stamp(page));
        }
    }

    /** Replaces the sought page by one of this size, without the sought key and without lost room. */
    private void rebuild(int bytes) {
        loaded += Page.load(page);
        byte[] rebuilt = Page.create(Page.bound(page), bytes);
        Page.append(rebuilt, page, 0, index);
        Page.append(rebuilt, page, isPresent ? index + 1 : index, Page.count(page));
        page = install(rebuilt, page);
    }

    /** Cuts the sought page in two. One may be empty, if the key is about to go there. */
    private void split(int cut, Key key) {
        loaded += Page.load(page);
        int count = Page.count(page);
        install(part(Page.bound(page), 0, cut), page);
        byte[] upper = install(part(cut < count ? Page.key(page, cut) : key, cut, count), Page.NONE);
        for (int each = 0; each < count - cut; each++) {
            byHash.move(Page.hash(upper, each), Page.number(page), Page.number(upper));
        }
    }

    /** Joins the sought page to a neighbour if both have little, as each page costs a header, a bound and a place in the tree. It ends the seek. */
    private void mergeIfSparse() {
        int fullBytes = Page.fullBytes(Page.boundBytes(page), 0);
        if (isFork || tree.size() == 1 || Page.bytesOf(page, 0, Page.count(page)) > fullBytes / 4) {
            return;
        }
        Key bound = Page.bound(page);
        Key below = bound.length() == 0 ? null : tree.lastIn(new KeyRange(Key.EMPTY, bound));
        if (below == null || !tryMerge(table().pageFor(below), page, fullBytes / 4 * 3)) {
            Key above = tree.firstIn(new KeyRange(bound.successor(), KeyRange.ALL.to()));
            if (above != null) {
                tryMerge(page, table().pageFor(above), fullBytes / 4 * 3);
            }
        }
    }

    private boolean tryMerge(byte[] lower, byte[] upper, int mostBytes) {
        int bytes = Page.bytesOf(lower, 0, Page.count(lower)) + Page.bytesOf(upper, 0, Page.count(upper));
        if (bytes > mostBytes) {
            return false;
        }
        byte[] merged = Page.create(Page.bound(lower), bytes);
        Page.append(merged, lower, 0, Page.count(lower));
        Page.append(merged, upper, 0, Page.count(upper));
        install(merged, lower);
        for (int each = 0; each < Page.count(upper); each++) {
            byHash.move(Page.hash(upper, each), Page.number(upper), Page.number(merged));
        }
        page = upper;
        drop();
        return true;
    }

    private byte[] part(Key bound, int from, int to) {
        byte[] part = Page.create(bound, Page.bytesOf(page, from, to));
        Page.append(part, page, from, to);
        return part;
    }

    private byte[] install(byte[] fresh, byte[] replaced) {
        beginMoving();
        releasedBytes += Page.stamp(replaced) <= frozenStamp ? replaced.length : 0;
        int number = Page.number(replaced);
        if (number == 0) {
            arrayBytes += freeNumbers.count > 0 ? 0 : BYTES_PER_NUMBER;
            number = freeNumbers.count > 0 ? freeNumbers.pop() : pages.nextNumber();
            tree.put(Page.bound(fresh), boxed(number));
            arrayBytes += bytesOf(Page.boundBytes(fresh), fresh.length);
        } else {
            arrayBytes += fresh.length - replaced.length;
        }
        pages.set(number, fresh);
        mark(fresh, number, Page.stamp(replaced));
        return fresh;
    }

    private void mark(byte[] written, int number, long stampBefore) {
        if (!isFork && stampBefore <= caughtUpStamp) {
            if (lagging.count == MAX_LAGGING) {
                catchUp();
            }
            lagging.push(number);
        }
        Page.mark(written, number, stamp);
    }

    private static Integer boxed(int number) {
        return number < BOXED.length ? BOXED[number] : Integer.valueOf(number);
    }

    private void drop() {
        tree.remove(Page.bound(page));
        arrayBytes -= bytesOf(Page.boundBytes(page), page.length);
        releasedBytes += Page.stamp(page) <= frozenStamp ? page.length : 0;
        pages.set(Page.number(page), Page.NONE);
        freeNumbers.push(Page.number(page));

        page = Page.NONE;
    }

    private static long bytesOf(int keyBytes, int contentBytes) {
        return BYTES_PER_ARRAY + Deletes.keyBytesInATree(keyBytes) + ShareObjects.withWaste(contentBytes);
    }

    /** Returns how much of the heap it takes beyond what an empty one does. It may be asked while another thread makes changes. */
    long takenBytes() {
        return arrayBytes + byHash.grownBytes();
    }

    /** Returns the size of the pages that it has left to frozen tables so far. */
    long releasedBytes() {
        return releasedBytes;
    }

    /** A stack of pages' numbers. */
    private static final class Numbers {
        private int[] numbers = {};
        int count;

        void push(int number) {
            if (count == numbers.length) {
                numbers = Arrays.copyOf(numbers, 2 * count + 2);
            }
            numbers[count++] = number;
        }

        int pop() {
            return numbers[--count];
        }
    }
}
