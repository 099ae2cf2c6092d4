import { type SyntheticEvent, useRef, useState } from 'react';
import { survey } from './map/survey';
import type { Box } from './port/model';
import type { Port } from './port/port';

const SHOWN_MATCHES = 4;
const WHOLE_NUMBER = /^[A-Z]{4} \d{6}$/;

export function Finder({ port }: { port: Port }) {
  const [answer, setAnswer] = useState('');
  const lastSearch = useRef(0);

  async function find(event: SyntheticEvent<HTMLFormElement>) {
    event.preventDefault();
    const number = (new FormData(event.currentTarget).get('number') as string)
      .toUpperCase()
      .replaceAll(/[\s./_-]/g, '')
      .replace(/^\D+(?=\d)/, '$& ');
    event.currentTarget.reset();
    const search = ++lastSearch.current;
    setAnswer(`Looking for ${number}…`);
    const found = await placeOf(port, number).catch(() => `${number} cannot be looked up for now`);
    if (search === lastSearch.current) setAnswer(found);
  }

  return (
    <form className="finder" role="search" onSubmit={(event) => void find(event)}>
      <output>{answer}</output>
      <input name="number" type="search" aria-label="Find a container" placeholder="Find a container" required />
    </form>
  );
}

/** Asks the cluster's index, and so also finds a container in a share that this page has not opened. */
async function placeOf(port: Port, number: string): Promise<string> {
  const [part, owner = '', digits = ''] = /^([A-Z]{0,4}) ?(\d{0,6})$/.exec(number) ?? [];
  if (part && !WHOLE_NUMBER.test(number)) return findOnMap(port, owner, digits, number);
  const [match] = await port.hawser.find<Box>('number', number);
  if (!match) return `${number} is not in the port`;
  const title = port.areas.find((area) => area.share === match.share)?.layout.title ?? match.share;
  return `${number} was just seen at ${title} ${match.key as string}`;
}

/** The map prints only the last digits of a number, and the index cannot find a part of one. */
function findOnMap({ hawser, areas }: Port, owner: string, digits: string, typed: string): string {
  const { standings } = survey(hawser.snapshot(), areas);
  const found = standings.filter(({ box }) => box.number.startsWith(owner) && box.number.endsWith(digits));
  if (found.length > SHOWN_MATCHES) return `${found.length} numbers on the map match ${typed}`;
  const places = found.map(({ box, place }) => `${box.number} is at ${place.area.layout.title} ${place.slot}`);
  return places.join('; ') || `No number on the map matches ${typed}`;
}
