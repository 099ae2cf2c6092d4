package dev.hawser.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.hawser.AbortReason;
import dev.hawser.Outcome;
import dev.hawser.SharedMap;
import dev.hawser.Update;
import dev.hawser.simulation.cluster.SimulatedClient;
import java.math.BigDecimal;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A new program stores a fee as a decimal. Once that is confirmed, an old program, for which fees are whole, sets a guard on it. */
class WidenedNumberTest {
    record OldBill(int paid, int fee) {}

    record NewBill(int paid, BigDecimal fee) {}

    private final Scenario story = new Scenario(3, 3, 2);
    private final SimulatedClient office = story.connect();
    private final SimulatedClient till = story.connect();
    private final SharedMap<String, NewBill> newBills = office.share("share0").map("bills", NewBill.class);
    private final SharedMap<String, OldBill> oldBills = till.share("share0").map("bills", OldBill.class);
    private final SharedMap<Integer, String> receipts =
            till.share("share1").map("receipts", Integer.class, String.class);

    @Test
    void aTrueGuardHoldsHoweverSoonItFollows() {
        for (int fee = 1; fee <= 20; fee++) {
            story.await(charge(fee));
            assertThat(story.await(payIf(fee))).isInstanceOf(Outcome.Committed.class);
        }
    }

    @Test
    void aFalseGuardOnAHotKeyFailsSoonAndAfterOneRun() {
        story.await(charge(1));
        for (int round = 0; round < 10; round++) {
            var call = payIf(-round - 1);
            for (int millis = 0; !call.isDone(); millis += 2) {
                assertThat(millis).isLessThan(200);
                charge(millis);
                story.passMillis(2);
            }
            assertThat(call.join()).isInstanceOfSatisfying(Outcome.Aborted.class, aborted -> {
                assertThat(aborted.reason()).isEqualTo(AbortReason.GUARD_FAILED);
                assertThat(aborted.attempts()).isEqualTo(1);
            });
        }
    }

    private CompletableFuture<Outcome<Boolean>> charge(int fee) {
        return office.hawser().transactAsync(tx -> {
            newBills.overwrite(tx, "A-1", new NewBill(0, new BigDecimal(fee + ".00")));
            return true;
        });
    }

    /** Pays for an even fee across two groups. */
    private CompletableFuture<Outcome<Boolean>> payIf(int fee) {
        return till.hawser().transactAsync(tx -> {
            oldBills.update(tx, "A-1", Update.set("paid", fee).onlyIf("fee", fee));
            if (fee % 2 == 0) {
                receipts.put(tx, fee, "paid");
            }
            return true;
        });
    }
}
