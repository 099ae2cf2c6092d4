package dev.hawser.client.collections;

import dev.hawser.ReadContext;
import dev.hawser.SharedCounter;
import dev.hawser.Transaction;
import dev.hawser.client.raw.ShareIdentity;
import dev.hawser.client.raw.ShareWriter;
import dev.hawser.kernel.objects.Change;
import dev.hawser.kernel.objects.Counter;
import dev.hawser.kernel.objects.Effects;
import dev.hawser.kernel.objects.Guard;
import dev.hawser.kernel.objects.Write;
import dev.hawser.kernel.values.CollectionKind;
import java.math.BigInteger;
import java.util.List;

/** A counter, as one kernel {@link Counter} whose key is the collection's prefix. */
public final class StoredCounter extends StoredCollection implements SharedCounter {
    private final long min;
    private final long max;

    public StoredCounter(ShareIdentity share, String name) {
        this(share, name, Long.MIN_VALUE, Long.MAX_VALUE);
    }

    private StoredCounter(ShareIdentity share, String name, long min, long max) {
        super(share, name, CollectionKind.COUNTER);
        this.min = min;
        this.max = max;
    }

    @Override
    public long get(ReadContext context) {
        return Counter.valueOf(reader(context).get(keys.prefix()));
    }

    @Override
    public void add(Transaction tx, long amount) {
        ShareWriter share = writer(tx);
        if (min != Long.MIN_VALUE || max != Long.MAX_VALUE) {
            guardAdd(share, amount);
        }
        share.write(new Change.Add(keys.prefix(), amount));
    }

    @Override
    public void set(Transaction tx, long value) {
        ShareWriter share = writer(tx);
        if (value < min || value > max) {
            share.guard(impossible());
        }
        share.write(new Change.Put(keys.prefix(), Counter.holding(value)));
    }

    @Override
    public SharedCounter bounded(long min, long max) {
        if (min > max) {
            throw new IllegalArgumentException("A counter's minimum " + min + " is above its maximum " + max + ".");
        }
        return new StoredCounter(share, name(), min, max);
    }

    /** The leader checks a guard before any of the transaction's writes, so the bounds are shifted by all of them. */
    private void guardAdd(ShareWriter share, long amount) {
        BigInteger total = BigInteger.valueOf(amount);
        List<Write> earlier = share.writesTo(keys.prefix());
        for (Write write : earlier) {
            if (!(write instanceof Change.Add add)) {
                // Any other write makes the count known, whatever it was before.
                if (!startingFrom(BigInteger.valueOf(amount)).holdsFor(Effects.objectAfter(earlier, null))) {
                    share.guard(impossible());
                }
                return;
            }
            total = total.add(BigInteger.valueOf(add.delta()));
        }
        share.guard(startingFrom(total));
    }

    /** Returns the values from which adding the total stays within bounds. */
    private Guard startingFrom(BigInteger total) {
        BigInteger low = BigInteger.valueOf(min).subtract(total).max(BigInteger.valueOf(Long.MIN_VALUE));
        BigInteger high = BigInteger.valueOf(max).subtract(total).min(BigInteger.valueOf(Long.MAX_VALUE));
        return low.compareTo(high) > 0
                ? impossible()
                : new Guard.Between(keys.prefix(), low.longValueExact(), high.longValueExact());
    }

    private Guard impossible() {
        return new Guard.Between(keys.prefix(), 1, 0);
    }
}
