; An EIGER2 16M as one panel, for the wedge files that wedgeline writes.
; The wavelength and the distance come from each file. Set the corner from your own beam center.

wavelength = /entry/instrument/beam/incident_wavelength A
clen = /entry/instrument/detector/distance m
adu_per_photon = 1
res = 13333.33  ; Pixels per meter: 75 micrometers each.

data = /entry/data/data
dim0 = %
dim1 = ss
dim2 = fs

; Masked pixels hold the largest value of the data type. This also covers 32-bit data below 65534 counts.
flag_morethan = 65533

panel0/min_fs = 0
panel0/max_fs = 4147
panel0/min_ss = 0
panel0/max_ss = 4361
panel0/corner_x = -2074.0
panel0/corner_y = -2181.0
panel0/fs = x
panel0/ss = y
