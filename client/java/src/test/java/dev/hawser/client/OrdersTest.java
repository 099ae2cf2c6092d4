package dev.hawser.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.UnavailableException;
import dev.hawser.kernel.bytes.Slice;
import dev.hawser.kernel.wire.Problem;
import dev.hawser.kernel.wire.ToGateway;
import dev.hawser.kernel.wire.ToProcess;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class OrdersTest extends ClientStory {
    private static final Slice TICKET = new Slice(new byte[] {7}, 0, 1);

    @Test
    void aConfirmedOrderIsNotSaidToBeDeniedSinceAnotherGatewayMayCarryItOut() {
        var draining = client.adminAsync("drain", "{}");
        int request = gateway.take(ToGateway.Admin.class).request();
        gateway.send(new ToProcess.Ticket(request, TICKET));
        reconnect();

        gateway.send(new ToProcess.Failed(request, problem(Problem.Code.FORBIDDEN)));

        assertThatThrownBy(() -> done(draining)).hasCauseInstanceOf(UnavailableException.class);
    }

    @Test
    void anOrderWhoseCallerHasStoppedWaitingIsNotConfirmed() {
        var draining = client.adminAsync("drain", "{}");
        int request = gateway.take(ToGateway.Admin.class).request();

        var unused = draining.whenComplete((answer, failure) -> gateway.send(new ToProcess.Ticket(request, TICKET)));
        draining.completeExceptionally(new TimeoutException());

        assertThat(gateway.takeAll(ToGateway.Confirm.class)).isEmpty();
    }
}
