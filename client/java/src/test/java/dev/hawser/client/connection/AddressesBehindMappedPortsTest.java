package dev.hawser.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AddressesBehindMappedPortsTest {
    @Test
    void anAddressThatIsNotAdvertisedMayLeadToAGatewayThatWasNotGiven() {
        var book = new AddressBook(
                List.of("host:1", "host:2", "c:7400", "d:7400"), ConnectionTuning.DEFAULT, new Random(1));
        book.onAdvertised(List.of("a:7400", "b:7400", "c:7400", "d:7400"));

        assertThat(book.mayLeadTo(List.of("b:7400"), "host:1")).containsExactly("host:2");
        assertThat(book.mayLeadTo(List.of("c:7400"), "host:1")).containsExactly("c:7400");
        assertThat(book.mayLeadTo(List.of(), "host:1")).isEmpty();
    }
}
