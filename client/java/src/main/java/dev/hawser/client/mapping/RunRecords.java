package dev.hawser.client.mapping;

import dev.hawser.MappingException;
import dev.hawser.ReadContext;
import dev.hawser.client.raw.RunScope;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.values.Values;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What one run of a transaction has done with records, which is judged when its body returns. For one thread.
 *
 * <p>A run that removes a record with unknown fields must store that record again. Records are told apart by their stored bytes, and
 * are counted, so each one that is stored excuses the removal of one. A changed copy counts as the record that it was made from.
 */
final class RunRecords {
    final @Nullable ReadContext transaction;

    /** The families of which the run has tried to store a built record. */
    private final List<ReadRecords> built = new ArrayList<>(2);

    private List<Runnable> finalChecks = List.of();
    private Map<ByteBuffer, Balance> balances = Map.of();

    /** In the order of the removals, so that the same run always gets the same error. */
    private Map<Balance, Supplier<String>> refusals = Map.of();

    /** How often a record and its copies have been removed, less how often they have been stored. */
    private static final class Balance {
        int owed;
        Balance joined = this;

        @SuppressWarnings("ReferenceEquality")
        Balance root() {
            Balance root = this;
            while (root.joined != root) {
                root.joined = root.joined.joined;
                root = root.joined;
            }
            return root;
        }
    }

    RunRecords(@Nullable ReadContext transaction) {
        this.transaction = transaction;
    }

    static RunRecords of(RunScope run) {
        return run.get(RunRecords.class, RunRecords::new);
    }

    void noteBuilt(ReadRecords family) {
        if (!built.contains(family)) {
            built.add(family);
        }
    }

    boolean hasBuiltRecordOfHidingFamily() {
        return built.stream().anyMatch(ReadRecords::hasMetHiddenParts);
    }

    void noteRemoved(Slice record, Supplier<String> refusal) {
        Balance balance = balanceOf(record);
        balance.owed++;
        refusals = refusals.isEmpty() ? new LinkedHashMap<>() : refusals;
        refusals.putIfAbsent(balance, refusal);
    }

    void noteStored(Slice record) {
        balanceOf(record).owed--;
    }

    /** Notes that the one has been made from the other, and has kept its unknown fields. */
    void noteCopy(Slice copy, Slice original) {
        Balance one = balanceOf(copy);
        Balance other = balanceOf(original);
        if (!one.equals(other)) {
            other.owed += one.owed;
            one.joined = other;
        }
    }

    void checkAtEnd(Runnable check) {
        finalChecks = finalChecks.isEmpty() ? new ArrayList<>() : finalChecks;
        finalChecks.add(check);
    }

    /** Throws unless the run's writes may be sent. */
    void check() {
        if (!refusals.isEmpty()) {
            refusals.forEach((balance, refusal) -> {
                if (balance.root().owed > 0) {
                    throw new MappingException(refusal.get());
                }
            });
        }
        finalChecks.forEach(Runnable::run);
    }

    private Balance balanceOf(Slice record) {
        balances = balances.isEmpty() ? new HashMap<>() : balances;
        return balances.computeIfAbsent(ByteBuffer.wrap(Values.copy(record)), any -> new Balance())
                .root();
    }
}
