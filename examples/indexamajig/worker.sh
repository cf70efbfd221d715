#!/bin/sh
# Serves the runs whose processor is "indexamajig" and that have the attachments detector.geom and sample.cell.
# Arguments go to `wedgeline worker`, for example: --slots 16 --scratch /local/scratch
#
# Set INDEXAMAJIG_OPTIONS for your own data, and test one wedge first: ./worker.sh --try RUN:0
# With GEOMETRY='{geometry}', the geometry comes from the run, and detector.geom is not needed.
set -eu

# indexamajig needs the bitshuffle filter to read the detector's compressed images.
HDF5_PLUGIN_PATH=${HDF5_PLUGIN_PATH:-$(python -c 'import hdf5plugin; print(hdf5plugin.PLUGIN_PATH)')}
export HDF5_PLUGIN_PATH

# Do not add --no-non-hits-in-stream: a result needs one chunk for every frame.
geometry=${GEOMETRY:-'{attachment:detector.geom}'}
command="indexamajig -i {input_list} -o {output} -g $geometry -p {attachment:sample.cell}"
command="$command -j 1 --temp-dir={scratch} ${INDEXAMAJIG_OPTIONS:---peaks=peakfinder8 --min-peaks=15 --indexing=xgandalf}"
exec wedgeline worker --processor indexamajig --format crystfel --command "$command" "$@"
