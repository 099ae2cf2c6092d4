package example.yard;

import dev.hawser.Hawser;
import dev.hawser.OutcomeUnknownException;
import dev.hawser.SharedMap;
import dev.hawser.Snapshot;
import dev.hawser.TransactionOptions;
import java.util.Optional;
import org.springframework.http.HttpStatus;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.server.ResponseStatusException;

@RestController
class SlotController {
    private final Hawser hawser;
    private final SharedMap<String, Container> slots;

    SlotController(Hawser hawser, SharedMap<String, Container> slots) {
        this.hawser = hawser;
        this.slots = slots;
    }

    @GetMapping("/slots/{slot}")
    ResponseEntity<Container> show(@PathVariable String slot) {
        Snapshot now = hawser.snapshot();
        Container container = slots.get(now, slot);
        return container == null
                ? ResponseEntity.notFound().build()
                : ResponseEntity.ok().eTag(slots.version(now, slot)).body(container);
    }

    /** Without {@code If-Match} the slot must be empty. With it, the slot must be as the caller last saw it, or for {@code *} just be taken. */
    @PutMapping("/slots/{slot}")
    ResponseEntity<Void> save(
            @PathVariable String slot,
            @RequestHeader("If-Match") Optional<String> eTag,
            @RequestBody Container container)
            throws OutcomeUnknownException {
        String shown = eTag.map(quoted -> quoted.replace("\"", "")).orElse(null);
        String saved = hawser.transact(TransactionOptions.labelled("save"), tx -> {
            if (!eTag.equals(Optional.of("*"))) {
                slots.onlyIfVersion(tx, slot, shown);
            } else if (slots.get(tx, slot) == null) {
                throw new ResponseStatusException(HttpStatus.PRECONDITION_FAILED);
            }
            slots.put(tx, slot, container);
            return slots.version(tx, slot);
        });
        return ResponseEntity.noContent().eTag(saved).build();
    }
}
