import type { Shape, Shaped, Share } from '@hawser/client';

// The same records as in the Java package dev.hawser.demo.harbour, whose cranes and carriers share these objects.

/** A container. It is stored under the slot that it stands in, and an empty slot has no object. */
const BOX = { number: 'string', line: 'string', weightKg: 'integer', celsius: 'number?', movedBy: 'string' } as const;
export type Box = Shaped<typeof BOX>;

/** A job on a crane's schedule, where its id is its container's number. */
export interface Lift {
  line: string;
  direction: 'LOAD' | 'DISCHARGE';
}
const LIFT: Shape<Lift> = { line: 'string', direction: 'string' };

export interface Layout {
  title: string;
  kind: 'BERTH' | 'YARD' | 'SIDING';
  rows: number;
  bays: number;
}

export function areaIn(share: Share, layout: Layout) {
  return {
    share: share.name,
    layout,
    slots: share.map('slots').withShape(BOX),
    schedule: share.list<Lift>('schedule').withShape(LIFT),
    lifts: share.counter('lifts'),
    pings: share.counter('pings'),
  };
}

/** One part of the port, which is one share. */
export type Area = ReturnType<typeof areaIn>;

export interface Place {
  readonly area: Area;
  readonly slot: string;
}

export const LINE_COLOURS: Record<string, string> = {
  Harborline: '#3fb8a8',
  Norvik: '#5b8def',
  Pacifica: '#e0a04a',
  Meridian: '#d9707a',
  Tasman: '#9a86e0',
};

/** Names a slot by its bay and row, counted from 0, as in `07C`. */
export const slotAt = (bay: number, row: number) => String(bay + 1).padStart(2, '0') + String.fromCharCode(65 + row);
export const bayOf = (slot: string) => parseInt(slot, 10) - 1;
export const rowOf = (slot: string) => slot.charCodeAt(2) - 65;

export const nameOf = ({ area, slot }: Place) => `${area.layout.title} ${slot}`;
export const isSamePlace = (a: Place, b: Place) => a.area === b.area && a.slot === b.slot;
