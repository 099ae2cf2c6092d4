package dev.hawser.client.safety;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.compute.Op;
import dev.hawser.kernel.compute.Program;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a run writes, as the {@link WriteOrder} needs it: entries, and the fields that updates name, each with a mode. */
public final class WriteMarks {
    public static final WriteMarks NONE = new WriteMarks().sealed();

    private static final Mode[] MODES = Mode.values();

    /** An entry, or one of its fields. It goes by the share's name, since the id of one that is not open may be unknown. */
    public record Name(String share, Key key, @Nullable Key field) {
        public Name(String share, Key key) {
            this(share, key, null);
        }

        Name entry() {
            return field == null ? this : new Name(share, key);
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Name name
                    && key.equals(name.key)
                    && share.equals(name.share)
                    && Objects.equals(field, name.field);
        }

        @Override
        public int hashCode() {
            return 31 * (31 * share.hashCode() + key.hashCode()) + Objects.hashCode(field);
        }
    }

    enum Mode {
        /** It adds or computes. On an entry, it also stands for an update, whose fields have marks of their own. */
        COMMUTES,
        /** It is an update too, but has read the entry or has a condition on it, and so must follow all earlier writes of it. */
        CHECKS,
        /** It leaves nothing of what was there, and has not read that. */
        OVERWRITES,
        /** It does anything else. */
        ALONE;

        boolean updates() {
            return this == COMMUTES || this == CHECKS;
        }
    }

    final Map<Name, Mode> modes = new HashMap<>(4);

    /** How the fields that commute are computed, unless they are sums. Only like commutes with like. */
    Map<Name, Object> ways = Map.of();

    /** The orders of lists, whose fields are elements and anchors. */
    private Set<Name> lists = Set.of();

    /** Whether the run has read nothing and has no condition on what it writes, so that no other commit can change its writes. */
    boolean isBlind = true;

    /** Whether the run has read no object or order that it writes. One that has would only lose behind an earlier write of that. */
    boolean suitsChain = true;

    // The modes again, as the loop reads them. A map that another core has made would cost it five waits for memory for
    // each mark.
    private Name[] sealedNames = {};
    private long[] hashesAndModes = {};

    /** Ends the adding of marks. */
    public WriteMarks sealed() {
        sealedNames = new Name[modes.size()];
        hashesAndModes = new long[modes.size()];
        int index = 0;
        for (Map.Entry<Name, Mode> mark : modes.entrySet()) {
            sealedNames[index] = mark.getKey();
            hashesAndModes[index++] = (long) mark.getKey().hashCode() << Integer.SIZE
                    | mark.getValue().ordinal();
        }
        return this;
    }

    int count() {
        return sealedNames.length;
    }

    Name nameAt(int index) {
        return sealedNames[index];
    }

    int hashAt(int index) {
        return (int) (hashesAndModes[index] >> Integer.SIZE);
    }

    Mode modeAt(int index) {
        return MODES[(int) hashesAndModes[index]];
    }

    /** Returns an object that taking seats will read, of which there are two. */
    public Object toPrefetch(int which) {
        return which == 0 ? sealedNames : hashesAndModes;
    }

    boolean isSameAs(WriteMarks other) {
        return count() == other.count()
                && isBlind == other.isBlind
                && suitsChain == other.suitsChain
                && (isEmpty() || (modes.equals(other.modes) && ways.equals(other.ways)));
    }

    public boolean isEmpty() {
        return count() == 0;
    }

    public boolean isBlind() {
        return isBlind;
    }

    public boolean suitsChain() {
        return suitsChain;
    }

    public Set<Name> names() {
        return modes.keySet();
    }

    /** Returns what is equal for two marks that commute, or null if this one commutes with none. */
    @Nullable
    Object wayAt(Name name, Mode mode) {
        return mode == Mode.COMMUTES ? ways.getOrDefault(name, Op.PLUS) : null;
    }

    /** Takes a share's part, with what tells the keys that have been read, those of them that held an object, and the notes that all writers leave alike. */
    public void add(String share, Part part, Predicate<Key> hasRead, Predicate<Key> hasFound, Predicate<Key> isNote) {
        Set<Key> conditioned = keysWithConditions(part);
        isBlind &= part.reads().isEmpty();
        for (Write write : part.writes()) {
            var entry = new Name(share, write.key());
            boolean hasCondition = conditioned.contains(write.key());
            isBlind &= !hasCondition;
            suitsChain = suitsChain && (isBlind || !(write.changesAnOrder() ? hasRead : hasFound).test(write.key()));
            if (write instanceof Write.Append || isNote.test(write.key())) {
                // An append gets a key of its own, and a note is the same in any order.
            } else if (write instanceof Write.Place place) {
                markPlace(entry, place, hasRead);
            } else if (write instanceof Write.Unplace unplace) {
                markList(entry, Mode.COMMUTES);
                mark(new Name(share, write.key(), unplace.element()), Mode.COMMUTES);
            } else if (write instanceof Write.PatchIfPresent
                    || write instanceof Write.Compute
                    || write instanceof Change.Add) {
                boolean checks = hasRead.test(write.key()) || (hasCondition && write.carriedFields().length > 0);
                mark(entry, checks ? Mode.CHECKS : Mode.COMMUTES);
                markFields(share, write);
            } else {
                mark(entry, hasCondition || hasRead.test(write.key()) ? Mode.ALONE : Mode.OVERWRITES);
            }
        }
    }

    /** Returns these marks and one for an entry that a run could not read yet, and may be about to write. */
    WriteMarks withAwaited(Name entry) {
        var more = new WriteMarks();
        more.modes.putAll(modes);
        more.ways = ways;
        more.isBlind = false;
        more.suitsChain = false;
        more.mark(entry, Mode.CHECKS);
        return more.sealed();
    }

    WriteMarks without(Set<Name> entries) {
        var rest = new WriteMarks();
        rest.modes.putAll(modes);
        rest.ways = ways;
        rest.isBlind = isBlind;
        rest.suitsChain = suitsChain;
        rest.modes.keySet().removeIf(name -> entries.contains(name.entry()));
        return rest.sealed();
    }

    /**
     * Returns those marks of a rerun by which its call is ordered. They are the entries by which it was ordered before, and those that it
     * overwrites unread beside all that its first run wrote. Any other is one that it has picked by what it has read, as a move picks an empty
     * slot. Ordering those would have such calls queue for each other's slots, and refuse one for taking a slot that a later one has emptied.
     * Each element of a list counts as an entry.
     */
    WriteMarks ofRerun(WriteMarks first, WriteMarks former) {
        Set<Name> added = new HashSet<>();
        if (first.modes.keySet().stream().allMatch(name -> modes.containsKey(name.entry()))) {
            modes.forEach((name, mode) -> {
                if (mode == Mode.OVERWRITES && modes.get(name.entry()) != Mode.CHECKS) {
                    added.add(name.entry());
                }
            });
        }
        var kept = new WriteMarks();
        kept.ways = ways;
        kept.isBlind = isBlind;
        kept.suitsChain = suitsChain;
        modes.forEach((name, mode) -> {
            Name entry = lists.contains(name.entry()) ? name : name.entry();
            if (former.modes.containsKey(entry) || added.contains(entry)) {
                // An update that reads only when it runs again still writes just its fields.
                boolean stillCommutes = mode == Mode.CHECKS && former.modes.get(name) == Mode.COMMUTES;
                kept.modes.put(name, stillCommutes ? Mode.COMMUTES : mode);
            }
        });
        return kept.sealed();
    }

    private static Set<Key> keysWithConditions(Part part) {
        if (part.guards().isEmpty()) {
            return Set.of();
        }
        Set<Key> keys = new HashSet<>();
        for (Guard guard : part.guards()) {
            if (guard instanceof Guard.Matches matches ? namesAField(matches) : !(guard instanceof Guard.Declaration)) {
                keys.add(guard.key());
            }
        }
        return keys;
    }

    /** Every update has a guard on the field with no name, which only says that the object is a record. */
    private static boolean namesAField(Guard.Matches guard) {
        for (var fields = new ByteReader(guard.fields()); fields.hasMore(); fields.skipBytes()) {
            if (fields.readBytes().length > 0) {
                return true;
            }
        }
        return false;
    }

    /** Changes to a list commute unless they name the same element, anchor or end. So those count as the fields of its order. */
    private void markPlace(Name list, Write.Place place, Predicate<Key> hasRead) {
        boolean moves = place.moveOnly() || place.where() != Write.Where.LAST;
        Key anchor = place.where() == Write.Where.BEFORE || place.where() == Write.Where.AFTER
                ? place.anchor()
                : Key.wrap(place.where().name().getBytes(StandardCharsets.US_ASCII));
        markList(list, moves && hasRead.test(list.key) ? Mode.CHECKS : Mode.COMMUTES);
        mark(new Name(list.share, list.key, place.element()), moves ? Mode.ALONE : Mode.COMMUTES);
        mark(new Name(list.share, list.key, anchor), moves ? Mode.ALONE : Mode.COMMUTES);
    }

    private void markList(Name list, Mode mode) {
        lists = lists.isEmpty() ? new HashSet<>(2) : lists;
        lists.add(list);
        mark(list, mode);
    }

    private void markFields(String share, Write update) {
        for (var fields = new ByteReader(update.carriedFields()); fields.hasMore(); fields.skipBytes()) {
            mark(new Name(share, update.key(), Key.wrap(fields.readBytes())), Mode.OVERWRITES);
        }
        if (update instanceof Write.Compute compute) {
            Program program = Program.decode(compute.program());
            for (int i = 0; i < program.fields().size(); i++) {
                var name = new Name(
                        share, update.key(), Key.wrap(program.fields().get(i).name()));
                switch (effectOn(i, program)) {
                    case CONSTANT -> mark(name, Mode.OVERWRITES);
                    case LOAD, PLUS -> markCommuting(name, Op.PLUS);
                    case TIMES -> markCommuting(name, Op.TIMES);
                    case MAX -> markCommuting(name, Op.MAX);
                    case MIN -> markCommuting(name, Op.MIN);
                    // Any other program commutes only with itself.
                    default -> markCommuting(name, Key.wrap(compute.program()));
                }
            }
        }
    }

    private void markCommuting(Name name, Object way) {
        Mode former = modes.putIfAbsent(name, Mode.COMMUTES);
        if (former == Mode.COMMUTES && !way.equals(wayAt(name, former))) {
            modes.put(name, Mode.ALONE);
        } else if (!way.equals(Op.PLUS)) {
            ways = ways.isEmpty() ? new HashMap<>(4) : ways;
            ways.put(name, way);
        }
    }

    /**
     * Returns the one operator that the program applies to a field's former value. It is {@code CONSTANT} if the result does not rest on that
     * value, {@code LOAD} if it is that value, and {@code STORE} if no one operator tells.
     */
    private static Op effectOn(int field, Program program) {
        var effects = new Op[program.fields().size()];
        Arrays.fill(effects, Op.CONSTANT);
        effects[field] = Op.LOAD;
        var stack = new ArrayDeque<Op>();
        for (Program.Instruction instruction : program.code()) {
            switch (instruction.op()) {
                case CONSTANT -> stack.push(Op.CONSTANT);
                case LOAD -> stack.push(effects[instruction.field()]);
                case STORE -> effects[instruction.field()] = stack.pop();
                case RETURN -> stack.pop();
                // What a comparison leaves on the stack is never used.
                default -> {
                    Op right = stack.pop();
                    stack.push(effectOf(instruction.op(), stack.pop(), right));
                }
            }
        }
        return effects[field];
    }

    private static Op effectOf(Op op, Op left, Op right) {
        if (right != Op.CONSTANT && (left != Op.CONSTANT || op == Op.MINUS)) {
            return Op.STORE;
        }
        Op before = left == Op.CONSTANT ? right : left;
        Op applied = op == Op.MINUS ? Op.PLUS : op;
        if (before == Op.CONSTANT) {
            return Op.CONSTANT;
        }
        return before == Op.LOAD || before == Op.OR_ELSE || before == applied ? applied : Op.STORE;
    }

    private void mark(Name name, Mode mode) {
        modes.merge(
                name,
                mode,
                (one, other) -> one == other ? one : one.updates() && other.updates() ? Mode.CHECKS : Mode.ALONE);
    }
}
