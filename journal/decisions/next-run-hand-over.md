# The gateway holds the next run's settings, and the API holds nothing

## The problem

A scan must give each run its own name, labels, processing and geometry. The gateway took them from its command line, so each change needed a restart.
The settings come from one program and the series from another, and nothing in a detector's stream links the two. A wrong link gives a run the labels of
another sample, which nobody notices. Acquisition may wait neither for the registry nor for the API.

## Where the settings wait

These options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| The registry stores them, and the gateway fetches them with its grants | "Ready" needs a further round trip, at one renewal a second. No scan could go on during an outage, although its series could be saved |
| The API keeps them, and sends them again to a restarted gateway | It cannot know whether the predecessor gave them to a series that it then lost. The next series would get them: a silent wrong label |
| The detector carries them in `header_appendix` | This link is exact, but nothing is validated before the series, and each detector needs its own control client |
| The gateway holds them in memory, and the API forwards each request | Chosen. The reply to the `PUT` is the gateway's own, so "ready" is a fact. A restart loses them, and the wait for the run says so |

The cost is one more option on each side, `--control` and `--gateway`. The port of `--listen` could not serve, because a gateway that others may join declares frame counts later.

## Which series gets them

`gateway/hand_over.py` lists the rules. Four of them came from cases that the first sketch, "the next call of `_start_writer`", got wrong:

- A JUNGFRAU's acquisition can wait in the matcher for seconds, and a DECTRIS series for its start message. So the time of the first message decides, not that of the writer's start.
- A disarm after the armed images sends an end message that opens a series of its own. In a scan it races with the next `PUT`, so it does not count.
- A series without its start may be the scan's or an earlier one. Keeping the settings would be wrong in the first case, and applying them in the second. They are discarded, which fails the scan's wait in both.
- A second `PUT` that replaced the first would shift every label by one series when the gateway lags. It is refused instead, unless it has the same name.

The name is the identity of the settings, so it is required, and a repeated request is harmless. During an outage of the registry the name cannot be checked. Refusing the `PUT` would stop the
acquisition, so it warns, and the gateway reports the name that the registry gives later.

A grant has ids for a fixed number of stages. With `--control`, each has eight.

A JUNGFRAU takes only a distance. Its photon energy must reach the readers before the first piece, which `rx_jsonpara` already does, and a second source could contradict the conversion.

## The server

FastAPI routes the requests and describes the parameters. The bodies are msgspec types, so a run's status is the document of `status --json`, without a second model. An unknown query parameter is refused,
because `?sample=x` would otherwise list every run. A wait polls at 2% of its duration, between 20 and 250 ms. A parked registry call would be quicker, but covers neither the stages nor a run that does not exist yet.

FastAPI and its dependencies added 9.7 s to the 29 s of `make install`, in one run under load. So the extra is not in `requirements.txt`. `uv export` without a lock file moved the pin of Hypothesis,
so `make lock` now uses `uv pip compile`, which keeps the pins of its output file.

## Results

Schemathesis 4.32 sent 2,570 generated requests to the eight operations, with a live gateway. None gave a server error or a body outside the document. Its check that valid data is accepted was off, because
names and geometries have rules that the schema does not state. It found that a 405 for `/next-run` lists only `PUT` in `Allow`, which is Starlette's behaviour for two routes on one path, and was left.
One request timed out because it asked to wait for a day.

`python -m benchmarks.api`, once, at a load average of 130 to 180, in milliseconds:

| Call | 10 runs | 10,000 runs |
|---|---|---|
| `GET /runs`, all pages | 19 | 967 |
| `Client.list_runs` | 11 | 1,971 |
| `GET /runs?where=`, which selects a tenth | 15 | 205 |
| `GET /runs/NAME` | 14 | 24 |
| `get_run` and `get_status` | 9 | 26 |
| `PATCH` of labels | 13 | 38 |
| `POST` of a finish | 20 | 71 |
| `POST` of two columns for 1.32 M frames, one call | 447 | 1,419 |
| `add_frame_metadata` of the same | 263 | 1,198 |

The load changed between the two columns, as the library's figures show. So these calls cost about what the library does, and the figures do not show how they depend on the number of runs.
