package dev.hawser.client.safety;

import dev.hawser.kernel.bytes.ByteReader;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.compute.Program;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a run writes, as the {@link WriteOrder} needs it: entries, and the fields that updates name, each with a mode. */
public final class WriteMarks {
    public static final WriteMarks NONE = new WriteMarks();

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
        ALONE
    }

    final Map<Name, Mode> modes = new HashMap<>(4);

    /** Whether the run has read nothing and has no condition on what it writes, so that no other commit can change its writes. */
    boolean isBlind = true;

    public boolean isEmpty() {
        return modes.isEmpty();
    }

    public boolean isBlind() {
        return isBlind;
    }

    public Set<Name> names() {
        return modes.keySet();
    }

    public void add(String share, Part part, Predicate<Key> hasRead) {
        Set<Key> conditioned = keysWithConditions(part);
        isBlind &= part.reads().isEmpty();
        for (Write write : part.writes()) {
            var entry = new Name(share, write.key());
            boolean hasCondition = conditioned.contains(write.key());
            isBlind &= !hasCondition;
            if (write instanceof Write.Append) {
                // It gets a key of its own.
            } else if (write.changesAnOrder()) {
                // The order of a list counts as one entry.
                boolean moves =
                        write instanceof Write.Place place && (place.moveOnly() || place.where() != Write.Where.LAST);
                mark(entry, moves ? Mode.ALONE : Mode.COMMUTES);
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
        more.isBlind = false;
        more.mark(entry, Mode.CHECKS);
        return more;
    }

    WriteMarks without(Set<Name> entries) {
        var rest = new WriteMarks();
        rest.modes.putAll(modes);
        rest.isBlind = isBlind;
        rest.modes.keySet().removeIf(name -> entries.contains(name.entry()));
        return rest;
    }

    /**
     * Returns those marks of a rerun by which its call is ordered. They are the entries by which it was ordered before, and those that it
     * overwrites unread beside all that its first run wrote. Any other is one that it has picked by what it has read, as a move picks an empty
     * slot. Ordering those would have such calls queue for each other's slots, and refuse one for taking a slot that a later one has emptied.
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
        kept.isBlind = isBlind;
        modes.forEach((name, mode) -> {
            if (former.modes.containsKey(name.entry()) || added.contains(name.entry())) {
                // An update that reads only when it runs again still writes just its fields.
                boolean stillCommutes = mode == Mode.CHECKS && former.modes.get(name) == Mode.COMMUTES;
                kept.modes.put(name, stillCommutes ? Mode.COMMUTES : mode);
            }
        });
        return kept;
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

    private void markFields(String share, Write update) {
        for (var fields = new ByteReader(update.carriedFields()); fields.hasMore(); fields.skipBytes()) {
            mark(new Name(share, update.key(), Key.wrap(fields.readBytes())), Mode.OVERWRITES);
        }
        if (update instanceof Write.Compute compute) {
            Program program = Program.decode(compute.program());
            int[] sources = sourcesOfFields(program);
            for (int i = 0; i < sources.length; i++) {
                var name = new Name(
                        share, update.key(), Key.wrap(program.fields().get(i).name()));
                if ((sources[i] & (1 << i)) == 0) {
                    mark(name, Mode.OVERWRITES);
                } else {
                    modes.putIfAbsent(name, Mode.COMMUTES);
                }
            }
        }
    }

    /** Returns for each field a bit for every field on whose former value the program makes it rest. */
    private static int[] sourcesOfFields(Program program) {
        int[] sources =
                IntStream.range(0, program.fields().size()).map(i -> 1 << i).toArray();
        var stack = new ArrayDeque<Integer>();
        for (Program.Instruction instruction : program.code()) {
            switch (instruction.op()) {
                case CONSTANT -> stack.push(0);
                case LOAD -> stack.push(sources[instruction.field()]);
                case STORE -> sources[instruction.field()] = stack.pop();
                case RETURN -> stack.pop();
                // What a comparison leaves on the stack is never used.
                default -> {
                    int right = stack.pop();
                    stack.push(stack.pop() | right);
                }
            }
        }
        return sources;
    }

    private void mark(Name name, Mode mode) {
        modes.merge(name, mode, (one, other) -> one == other ? one : Mode.ALONE);
    }
}
