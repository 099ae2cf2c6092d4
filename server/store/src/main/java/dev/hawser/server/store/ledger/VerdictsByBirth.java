package dev.hawser.server.store.ledger;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * At most one verdict for each birth of an origin. They mostly come and go in about the order of their births, so they are kept as numbers
 * in a sorted queue. A tree takes those that name groups, and those that would have many others moved: the ones that come far out of order,
 * or stay long.
 */
final class VerdictsByBirth {
    /** Each verdict in the queue has its birth, its detail, and a word with its kind, attempt and digest. */
    private static final int WORDS = 3;

    private static final int MAX_MOVED = 512;

    private long[] queue = new long[2 * WORDS];
    private int head;
    private int tail;
    private final NavigableMap<Long, Verdict> others = new TreeMap<>();
    private int otherCount;
    private long highestOther = -1;

    int size() {
        return tail - head + otherCount;
    }

    /** Reads from the memory that the next verdict and acknowledgement will need. */
    long load() {
        return birthAt(Math.max(0, head - 1)) + birthAt(Math.max(0, tail - 1));
    }

    @Nullable
    Verdict get(long birth) {
        int index = indexOf(birth);
        if (index < tail && birthAt(index) == birth) {
            return verdictAt(index);
        }
        return birth <= highestOther ? others.get(birth) : null;
    }

    /** Takes a verdict on a birth that has none. */
    void add(Verdict verdict) {
        if (!verdict.groups().isEmpty() || !tryQueue(verdict.birth(), verdict.detail(), wordOf(verdict))) {
            addToOthers(verdict);
        }
    }

    /** Does the same for a commit in one group. */
    void addCommit(long birth, int attempt, long time, int digest) {
        if (!tryQueue(birth, time, wordOf(true, attempt, digest))) {
            addToOthers(new Verdict(Verdict.Kind.COMMITTED, birth, attempt, time, digest));
        }
    }

    private boolean tryQueue(long birth, long detail, long word) {
        int later = tail - indexOf(birth);
        if (later > MAX_MOVED) {
            return false;
        }
        if (tail * WORDS == queue.length) {
            resize();
        }
        int index = tail++ - later;
        move(index, index + 1, later);
        set(index, birth, detail, word);
        return true;
    }

    /** Takes a verdict on a birth that has one. */
    void replace(Verdict verdict) {
        int index = indexOf(verdict.birth());
        if (index < tail
                && birthAt(index) == verdict.birth()
                && verdict.groups().isEmpty()) {
            set(index, verdict.birth(), verdict.detail(), wordOf(verdict));
        } else {
            remove(verdict.birth());
            add(verdict);
        }
    }

    private void set(int index, long birth, long detail, long word) {
        queue[index * WORDS] = birth;
        queue[index * WORDS + 1] = detail;
        queue[index * WORDS + 2] = word;
    }

    private static long wordOf(Verdict verdict) {
        return wordOf(verdict.isCommit(), verdict.attempt(), verdict.digest());
    }

    private static long wordOf(boolean isCommit, int attempt, int digest) {
        return (isCommit ? Long.MIN_VALUE : 0) | (long) attempt << Integer.SIZE | Integer.toUnsignedLong(digest);
    }

    /** Removes the verdicts from the first birth through the second, and returns those that name groups. */
    List<Verdict> remove(long from, long to) {
        List<Verdict> shared = List.of();
        if (from <= highestOther) {
            for (Iterator<Verdict> next =
                            others.subMap(from, true, to, true).values().iterator();
                    next.hasNext();
                    next.remove()) {
                Verdict verdict = next.next();
                if (!verdict.groups().isEmpty()) {
                    shared = shared.isEmpty() ? new ArrayList<>() : shared;
                    shared.add(verdict);
                }
            }
            otherCount = others.size();
            highestOther = others.isEmpty() ? -1 : others.lastKey();
        }
        int first = indexOf(from);
        int end = first;
        while (end < tail && birthAt(end) <= to) {
            end++;
        }
        if (end > first) {
            while (first - head > MAX_MOVED) {
                addToOthers(verdictAt(head++));
            }
            move(head, head + end - first, first - head);
            head += end - first;
            if (isTooLong()) {
                resize();
            }
        }
        return shared;
    }

    void remove(long birth) {
        remove(birth, birth);
    }

    List<Verdict> all() {
        return through(Long.MAX_VALUE);
    }

    /** Returns the verdicts up to a birth, in their order. */
    List<Verdict> through(long birth) {
        if (otherCount == 0 && (head == tail || birthAt(head) > birth)) {
            return List.of();
        }
        List<Verdict> verdicts = new ArrayList<>(others.headMap(birth, true).values());
        for (int index = head; index < tail && birthAt(index) <= birth; index++) {
            verdicts.add(verdictAt(index));
        }
        verdicts.sort(Comparator.comparingLong(Verdict::birth));
        return verdicts;
    }

    private void addToOthers(Verdict verdict) {
        others.put(verdict.birth(), verdict);
        otherCount++;
        highestOther = Math.max(highestOther, verdict.birth());
    }

    /** Returns the first place in the queue whose birth is not lower. */
    private int indexOf(long birth) {
        if (head == tail || birthAt(tail - 1) < birth) {
            return tail;
        }
        int low = head;
        for (int high = birthAt(head) >= birth ? head : tail; low < high; ) {
            int middle = (low + high) >>> 1;
            if (birthAt(middle) < birth) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private void resize() {
        int count = tail - head;
        int length = 2 * WORDS * (count + 1);
        long[] resized = length > queue.length || isTooLong() ? new long[length] : queue;
        System.arraycopy(queue, head * WORDS, resized, 0, count * WORDS);
        queue = resized;
        head = 0;
        tail = count;
    }

    private boolean isTooLong() {
        return queue.length > 8 * WORDS * (tail - head + 2);
    }

    private void move(int from, int to, int count) {
        if (count > 0) {
            System.arraycopy(queue, from * WORDS, queue, to * WORDS, count * WORDS);
        }
    }

    private long birthAt(int index) {
        return queue[index * WORDS];
    }

    private Verdict verdictAt(int index) {
        long word = queue[index * WORDS + 2];
        return new Verdict(
                word < 0 ? Verdict.Kind.COMMITTED : Verdict.Kind.DENIED,
                birthAt(index),
                (int) (word >>> Integer.SIZE) & Integer.MAX_VALUE,
                queue[index * WORDS + 1],
                (int) word);
    }
}
