#!/bin/sh
# Serves the runs whose processor is "dials" and that have the attachment stills.phil.
# Arguments go to `wedgeline worker`, for example: --slots 16 --scratch /local/scratch
set -eu

# dials.stills_process writes a log into its working directory.
command='env -C {scratch} dials.stills_process {input_file} {input_phil} {attachment:stills.phil} output.output_dir={output}'
exec wedgeline worker --processor dials --format dials --command "$command" "$@"
