import { type Area, bayOf, type Place, rowOf, slotAt } from '../port/model';

export interface Point {
  readonly x: number;
  readonly y: number;
}

export const MAP_WIDTH = 1080;
export const QUAY_Y = 168;
export const SLOT = { width: 35, height: 19 };
export const PITCH = { x: 39, y: 23 };

const KINDS = ['BERTH', 'YARD', 'SIDING'];
const COLUMNS_X = [52, 580];
const FIRST_ROW_Y = 50;
const ROW_GAP = 44;
const QUAY_GAP = 78;
const BOTTOM_GAP = 20;

/** Where everything is on the map: ships along the quay, then the yard, then the sidings, two areas abreast. */
export class Geometry {
  readonly origins = new Map<Area, Point>();
  readonly height: number = 0;

  constructor(areas: readonly Area[]) {
    let y = FIRST_ROW_Y;
    const sorted = areas.toSorted((a, b) => KINDS.indexOf(a.layout.kind) - KINDS.indexOf(b.layout.kind));
    for (const [i, area] of sorted.entries()) {
      const column = i % COLUMNS_X.length;
      const bottom = y + area.layout.rows * PITCH.y;
      this.origins.set(area, { x: COLUMNS_X[column]!, y });
      this.height = bottom + BOTTOM_GAP;
      if (column === COLUMNS_X.length - 1) y = bottom + (area.layout.kind === 'BERTH' ? QUAY_GAP : ROW_GAP);
    }
  }

  cornerOf({ area, slot }: Place): Point {
    const origin = this.origins.get(area)!;
    return { x: origin.x + bayOf(slot) * PITCH.x, y: origin.y + rowOf(slot) * PITCH.y };
  }

  placeAt({ x, y }: Point): Place | undefined {
    for (const [area, origin] of this.origins) {
      const [bay, row] = [Math.floor((x - origin.x) / PITCH.x), Math.floor((y - origin.y) / PITCH.y)];
      if (bay >= 0 && bay < area.layout.bays && row >= 0 && row < area.layout.rows)
        return { area, slot: slotAt(bay, row) };
    }
    return undefined;
  }
}
