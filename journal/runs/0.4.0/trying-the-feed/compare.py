"""Compares what each consumer in this folder got with the writers' own record."""
import collections, glob, json

calls = {}
for name in glob.glob('load*.out'):
    for line in open(name):
        label, outcome, *seen = line.split()
        calls[label] = outcome, sorted(s for s in seen if s.startswith('yard/'))
print('calls', dict(collections.Counter(outcome for outcome, _ in calls.values())))


def commits(name):
    show = lambda v: '-' if v is None else v['by'] if isinstance(v, dict) else str(v)
    for line in open(name):
        if line[0] != '{':
            yield line.split()
            continue
        c = json.loads(line)
        yield [c['position'], c['label'] or '-', *('|'.join([x['share'], x['collection'], '' if x['collection'] == 'q' else x['key'],
               show(x['before']), show(x['after'])]) for x in c['changes']), *c['deletedShares']]


for name in sorted(glob.glob('*.feed')):
    wrong, state, got, last, gaps = collections.defaultdict(list), {}, set(), '', 0
    whole, newest = not glob.glob('partial'), {}
    for position, label, *changes in commits(name):
        if position <= last: wrong['order'].append(label)
        last = position
        if label == 'GAP':
            gaps, state, whole, newest = gaps + 1, {}, False, {}
        elif label == '-':
            if whole and not any(key[0] in changes for key in state): wrong['needless deletion'].append(position)
            state = {key: value for key, value in state.items() if key[0] not in changes}
        else:
            if label in got: wrong['repeat'].append(label)
            got.add(label)
            seen = []
            for share, kind, key, before, after in (change.split('|') for change in changes):
                key = key if kind != 'q' else before if after == '-' else after
                if state.get((share, kind, key), ('0' if kind == 'c' else '-') if whole else before) != before:
                    wrong['before'].append((label, share, kind, key))
                state[share, kind, key] = after
                if kind == 'q' and after == '-': del state[share, kind, key]
                if kind != 'q': seen.append(f'{share}||+|{int(after) - int(before)}' if kind == 'c' else f'{share}|{key}|{before}|{after}')
            outcome, written = calls[label]
            if sorted(seen) != written: wrong['torn or wrong'].append(label)
            if 'Committed' not in outcome and 'Unknown' not in outcome: wrong['not committed'].append((label, outcome))
            thread, number = label.split('.')
            for skipped in range(newest.get(thread, int(number)) + 1, int(number)):
                outcome, written = calls.get(f'{thread}.{skipped}', ('', []))
                if outcome == 'Committed' and written: wrong['silent gap'].append(f'{thread}.{skipped}')
            newest[thread] = int(number)
    missing = sum(1 for label, (outcome, written) in calls.items() if outcome == 'Committed' and written and label not in got)
    print(name, len(got), 'commits,', gaps, 'announced gaps,', missing, 'missing;', {k: (len(v), v[:3]) for k, v in wrong.items()} or 'nothing wrong')
