package dev.hawser.simulation.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.hawser.server.admin.Json;
import dev.hawser.server.admin.RevokeOrder;
import dev.hawser.server.directory.Founding;
import dev.hawser.server.directory.Releases;
import dev.hawser.server.directory.Revocation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Server 4 stays down, so the cluster keeps the version of release 0.5.0. */
class RevokingDuringAnUpgradeTest {
    @Test
    void nothingIsHeldCountedOrNamedThatTheEarlierReleaseDoesNotKnow() throws IOException {
        var site = new Site(1);
        List.of(1, 2, 3).forEach(id -> site.add(id, ""));
        site.crash(1, 2, 3);
        site.makeGatewayOnly(4);
        site.found(1, new Founding(77, site.members(), 3, 1));
        site.backdate(1, new Releases(10, List.of(), 0));
        List.of(1, 2, 3).forEach(site::start);
        site.runFor(15);

        assertThat(Json.read(site.admin("revoke", ofSubject("ann")), RevokeOrder.Done.class)
                        .sessions())
                .isNull();
        assertThatThrownBy(() -> site.admin("revoke", RevokeOrder.of(Revocation.ofAllBut("0a", 1), 1)))
                .hasMessageContaining("upgraded");

        site.crash(2, 3);
        assertThatThrownBy(() -> site.admin("revoke", ofSubject("bob"))).hasMessageContaining("has no leader");
        assertThat(site.server(1).catalog().revocations().all())
                .extracting(Revocation::value)
                .containsExactly("ann");
    }

    private static RevokeOrder ofSubject(String name) {
        return RevokeOrder.of(new Revocation(Revocation.Kind.SUBJECT, name, Revocation.FOREVER, Revocation.FOREVER), 1);
    }
}
