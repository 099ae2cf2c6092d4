import { InDoubtError, type ReadContext, ShareUnavailableError } from '@hawser/client';
import { type Area, type Box, type Place, slotAt } from '../port/model';

export interface Standing {
  readonly box: Box;
  readonly place: Place;
  readonly isPending: boolean;
}

/** What one snapshot says of the slots. One that is in neither list is empty, or in a share that is unavailable. */
export interface Survey {
  readonly standings: Standing[];
  readonly inDoubt: Place[];
}

export function survey(now: ReadContext, areas: readonly Area[]): Survey {
  const found: Survey = { standings: [], inDoubt: [] };
  for (const area of areas) {
    try {
      for (const [slot, box] of area.slots.scan(now))
        found.standings.push({ box, place: { area, slot }, isPending: area.slots.isPending(now, slot) });
    } catch (failure) {
      // One slot in doubt fails the whole scan, and must not take the others off the map.
      if (failure instanceof InDoubtError) surveySlotBySlot(now, area, found);
      else if (!(failure instanceof ShareUnavailableError)) throw failure;
    }
  }
  // The order of numbers never changes, so React never moves an element, which would cut its glide short.
  found.standings.sort((a, b) => (a.box.number < b.box.number ? -1 : 1));
  return found;
}

function surveySlotBySlot(now: ReadContext, area: Area, found: Survey): void {
  for (let bay = 0; bay < area.layout.bays; bay++) {
    for (let row = 0; row < area.layout.rows; row++) {
      const place = { area, slot: slotAt(bay, row) };
      try {
        const box = area.slots.get(now, place.slot);
        if (box) found.standings.push({ box, place, isPending: area.slots.isPending(now, place.slot) });
      } catch (failure) {
        if (!(failure instanceof InDoubtError)) throw failure;
        found.inDoubt.push(place);
      }
    }
  }
}
