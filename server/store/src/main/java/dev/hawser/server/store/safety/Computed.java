package dev.hawser.server.store.safety;

import dev.hawser.kernel.commit.Attempt;
import dev.hawser.kernel.commit.Denial;
import dev.hawser.kernel.commit.Found;
import dev.hawser.kernel.commit.Part;
import dev.hawser.kernel.commit.PlainParts;
import dev.hawser.kernel.compute.ComputeException;
import dev.hawser.kernel.compute.Program;
import dev.hawser.kernel.compute.Returned;
import dev.hawser.kernel.keys.Key;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.LostTypes;
import dev.hawser.server.peers.Vote;
import dev.hawser.server.store.log.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An attempt that has passed, with each of its computed updates replaced by the patch that it comes to. Only a leader does this, before it
 * logs anything, so no log holds a program.
 *
 * <p>The objects are as the commit will find them. An update claims its key as a write, so no prepared attempt has a mark on that now, and if
 * this one is prepared, its own marks keep all others off.
 *
 * @param vote the vote with the returned values, or a no if some update has no result
 */
record Computed(Command.Validate command, Vote vote) {
    static boolean isNeededFor(Attempt attempt) {
        if (attempt.parts() instanceof PlainParts) {
            return false;
        }
        for (Part part : attempt.parts()) {
            for (Write write : part.writes()) {
                if (write instanceof Write.Compute) {
                    return true;
                }
            }
        }
        return false;
    }

    static Computed of(Command.Validate command, Vote pass, GroupView view) {
        Attempt sent = command.attempt();
        NavigableMap<Integer, byte[]> values = new TreeMap<>();
        List<Part> parts = new ArrayList<>(sent.parts().size());
        for (Part part : sent.parts()) {
            List<Write> writes = new ArrayList<>(part.writes());
            Denial denial = compute(part.share(), writes, sent.snapshot(), view, values);
            if (denial != null) {
                return new Computed(command, new Vote.No(denial));
            }
            parts.add(new Part(part.share(), part.reads(), part.guards(), writes));
        }
        Returned returned = Returned.of(values);
        if (returned.sizeBytes() > Returned.MAX_BYTES) {
            return new Computed(command, new Vote.No(Denial.of(Denial.Reason.TOO_MUCH_WORK)));
        }
        var attempt = new Attempt(
                sent.id(), sent.number(), sent.rank(), sent.snapshot(), sent.acknowledgement(), parts, sent.digest());
        return new Computed(command.with(attempt), pass.plus(returned));
    }

    /** Replaces the updates among a part's writes, or returns the denial of the first that has no result. */
    private static @Nullable Denial compute(
            int share, List<Write> writes, long snapshot, GroupView view, Map<Integer, byte[]> values) {
        // It is a tree, because a writer could choose keys that all hash alike.
        Map<Key, byte @Nullable []> objects = new TreeMap<>();
        int last = -1;
        for (int i = 0; i < writes.size(); i++) {
            if (writes.get(i) instanceof Write.Compute update) {
                objects.put(update.key(), view.share(share).objectAt(update.key()));
                last = i;
            }
        }
        for (int i = 0; i <= last; i++) {
            Key key = writes.get(i).key();
            if (writes.get(i) instanceof Write.Compute update) {
                Program program = Program.decode(update.program());
                try {
                    Program.Result result = program.run(objects.get(key));
                    byte[] object = objects.get(key);
                    if (object != null
                            && view.writtenAfter(share, key, snapshot) != null
                            && LostTypes.mayBeIn(result.patch(), object)) {
                        // This is the rule of UnseenWrites, for values that are known only now.
                        return new Denial(Denial.Reason.CONFLICT, share, key, null);
                    }
                    writes.set(i, update.patchFor(result));
                    if (program.returnsValues()) {
                        values.put(program.ordinal(), result.returned());
                    }
                } catch (ComputeException noResult) {
                    // The sender works out from the object whether a guard is false, or what else is wrong.
                    return new Denial(
                            Denial.Reason.GUARD_FAILED,
                            share,
                            key,
                            Found.ifSendable(view.share(share).objectAt(key)));
                }
            }
            Change change =
                    i < last && objects.containsKey(key) ? Effects.changeOfNamedKey(writes.get(i), objects::get) : null;
            if (change != null) {
                objects.put(key, change.applyTo(objects.get(key)));
            }
        }
        return null;
    }
}
