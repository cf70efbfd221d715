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

; The detector's pixel mask, which it may not have applied to the images.
mask0_data = /entry/instrument/detector/pixel_mask
mask0_badbits = 0xFFFFFFFF

; The two largest values of a type mark invalid pixels. CrystFEL cannot read a limit from the file, so set this one to
; /entry/instrument/detector/saturation_value, above all for 8-bit images. The placeholder {geometry} does that for you.
flag_morethan = 65533
flag_lessthan = 0

panel0/min_fs = 0
panel0/max_fs = 4147
panel0/min_ss = 0
panel0/max_ss = 4361
panel0/corner_x = -2074.0
panel0/corner_y = -2181.0
panel0/fs = x
panel0/ss = y
