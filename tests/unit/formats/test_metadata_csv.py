"""CSV files as timing systems and spreadsheets save them give the values of a clean file, or a clear error."""

import pytest

from wedgeline.errors import InvalidRequestError
from wedgeline.formats.metadata_csv import CsvOptions, format_csv, read_csv_chunks
from wedgeline.protocol.added_metadata import AddedMetadata

CLEAN_FILE = "frame_number,delay,on\n0,0.5,True\n1,,False\n2,-10,True\n"


@pytest.fixture
def read_file(tmp_path):
    def read_content(content, **options):
        (path := tmp_path / "timing.csv").write_bytes(content.encode() if isinstance(content, str) else content)
        return AddedMetadata(read_csv_chunks(path, CsvOptions(**options)))

    return read_content


@pytest.mark.parametrize(
    ("content", "options"),
    [
        (CLEAN_FILE, {}),
        (CLEAN_FILE + '"# pause, refill",,\n', {}),
        (CLEAN_FILE + "# 3,20,True\n# frame 3 was late, sorry, again\n", {}),
        ("# frame,delay,on\n0,0.5,True\n# frame,delay,on\n1,,False\n#Frame,delay,on\n2,-10,True\n", {}),
        ('frame  delay  on     \n0      0.5    True   \n1      ""     False  \n2      -10    True   \n', {}),
        ("2027,,,\nframe,,delay,on\n0,,0.5,True\n1,,,False\n2,,-10,True\n", {}),
        ("frame,delay,on\n0,0.5,True # first\n1,,False,# a, b\n2,-10,True\t# last # one\n", {}),
        ("frame delay on\n0 0.5 True\n1 nan False # the shutter was late\n2 -10 True\n", {}),
        ("delay,on\n0.5,True\ndelay,on\n,False\n-10,True\n", {"first_frame": 0}),
        ("\ufeffFrame;delay;on;\r\n0;0,5;TRUE;\r\n1;#N/A;FALSE;\r\n;;;\r\n2;-10;TRUE;", {}),
        ("Frame data of run 5\n\non\tFrame Number\tdelay\ntrue\t2\t-10\nfalse\t1\tNaN\ntrue\t0\t.5\n", {}),
        ("# frame delay on\n0.0e+00 5e-01 True\n1.0e+00   nan False\n# comment\n2.0e+00 -10 True\n", {}),
        (',frame,delay,on\n7, "0", 0.5, True\n8,1,,False\n,frame,delay,on\n9,2,-10,True\n9,2,-10,True\n', {}),
        ("id,delay,on\n901,0.5,True\n902,,False\n903,-10,True\n", {"frame_column": "id", "frame_offset": 901}),
        ("# Run 5\ndelay,on\n0.5,True\n,False\n-10,True\n\n", {"first_frame": 0}),
        (
            CLEAN_FILE.replace(",", "\t").replace(".", ",").encode("utf-16"),
            {"encoding": "utf-16", "decimal_separator": ","},
        ),
    ],
)
def test_variants_equal_the_clean_file(read_file, content, options):
    assert format_csv(read_file(content, **options)).decode() == CLEAN_FILE


def test_text_may_have_a_line_break_or_equal_its_key(read_file):
    assert read_file('frame,light\n000,light\n001,"a\nb"\n').get_values("light", [0, 1]) == ["light", "a\nb"]


def test_text_stays_text(read_file):
    metadata = read_file('frame,sample,well\n5000,007,1E5\n0,"a, b",A1\n', text_keys=["well"])
    assert [metadata.get_values(key, [0, 5000]) for key in metadata.keys] == [["a, b", "007"], ["A1", "1E5"]]


@pytest.mark.parametrize(
    ("content", "options", "message"),
    [
        ("", {}, "no header has a column"),
        ("pulse,on\n1,True\n", {}, "--frame-column"),
        ("frame,on\n", {}, "no values"),
        ("frame,on,on\n0,1,1\n", {}, "'on' more than once"),
        ("frame,on\n0.5,1\n", {}, "line 2 has '0.5' in column 'frame': expected an integer"),
        ("frame,on\n0,1\n", {"frame_offset": 1}, "line 2 .* expected 1 to"),
        ("frame,on,delay\n0,1\n", {}, "line 2 has 2 cells, expected 3"),
        ("frame,delay\n0,0,5\n", {}, "line 2 has 3 cells, expected 2"),
        ('frame,delay\n0,"0,5"\n', {}, "--decimal-separator ,"),
        ("frame;delay\n0;1.500\n", {}, r"--decimal-separator \."),
        ("frame;delay\n0;0,5\n1;1.5\n", {}, "line 3 has '1.5'"),
        ("frame;delay\n0;1.500,5\n", {}, "thousands separator"),
        ("light\nlight\ndark\n", {"first_frame": 0}, "line 2 equals the header"),
        ("light,pump\ndark,off\nlight,pump\n", {"first_frame": 0}, "line 3 equals the header"),
        ("light\n1\nlight\n", {"first_frame": 0, "text_keys": ["light"]}, "line 3 equals the header"),
        ("frame,state\n0,light\n1,dark # late\n", {}, "line 3 .* may end in a comment"),
        ("frame,state\n0,# none\n", {}, "line 2 .* may end in a comment"),
        ("frame,delay,on\n0,5 # late,True\n", {}, "line 2 .* may end in a comment"),
        ("frame,state # of the laser\n0,light\n", {}, "key .* may end in a comment"),
        ("frame,delay\n0,5\n1,#DIV/0!\n", {}, "line 3 .* --text delay"),
        ("frame,on\n0,True\n0,False\n", {}, "line 3 gives frame 0 the value False .* True in an earlier line"),
        ('frame,on\n0,"open\n1,True\n', {}, "not valid CSV"),
        ("on\nTrue\n\nFalse\n", {"first_frame": 0}, "line 3 is empty"),
        ("True\nFalse\n", {"first_frame": 0}, "expected a header"),
        ("frame,sample\n0,Müller\n".encode("cp1252"), {}, "--encoding"),
        (CLEAN_FILE, {"text_keys": ["absent"]}, "--text names 'absent'"),
        ("frame  power  delay  \n0      1.5    50     \n1             50     \n", {}, "line 3 has 2 cells"),
        ("frame\t\tpower\tdelay\n0\t1.5\t50\t\n", {}, "line 2 has '1.5' in a column without a key"),
        ("# frame,on,delay\n0,1,50\n# frame,delay,on\n1,50,1\n", {}, "line 3 has the keys in another order"),
        ("# frame on delay\n0 1 50\n# frame power gain\n1 2 3\n", {}, "line 3 .* or other keys"),
        ("frame on delay\n0    50\nframe on delay\n1 1 50\n", {}, "line 1 is a header, but line 2"),
        ("0,True\nframe,on\n1,False\n", {}, "line 1 may be a row, but is above the header"),
        ('frame,on\n# a,"b\n0,True\n# c"\n1,False\n', {}, "lines 2 to 4 .* quotation mark"),
        ("sample,frame\n# 1,007\nB,8\n", {}, "line 2 may be a comment or a row"),
    ],
)
def test_file_that_is_invalid_or_ambiguous_is_refused_with_the_cause(read_file, content, options, message):
    with pytest.raises(InvalidRequestError, match=message):
        read_file(content, **options)


def test_texts_that_equal_a_key_or_have_a_number_sign_are_stored_whole(read_file):
    metadata = read_file("frame,light,well #,name\n0,light,A#1,crystal # 3\n", text_keys=["name"])
    assert format_csv(metadata).splitlines() == [b"frame_number,light,name,well #", b"0,light,crystal # 3,A#1"]


@pytest.mark.parametrize(
    ("content", "options", "message"),
    [
        (2 * "\ufeffstate,well\nlight,A1\n", {}, "line 3 equals the header"),
        ("state,well\nlight,A1\nwell,state\nA2,dark\n", {}, "line 3 has the keys in another order"),
        ("sample,on\n# 1,True\nB,False\n", {}, "line 2 may be a comment or a row"),
        ("sample,on\nB,False\n# 1,True\n", {}, "line 3 may be a comment or a row"),
        ("sample\n# 1\nB\n", {"text_keys": ["sample"]}, "line 2 may be a comment or a row"),
        ("sample,frame\n# 1,0\nB,1\n", {"first_frame": None}, "line 2 may be a comment or a row"),
        ("state\nlight\n#pause\ndark\n", {}, "line 3 may be a comment or a row"),
        ("state,well\n#light,A1\ndark,A2\n", {}, "line 2 may be a comment or a row"),
        ("# state,well\nlight,A1\ndark,A2\n", {}, "line 1 or line 2 may be the header"),
        ('sample,on\nB,False\n"# pause, refill",\n', {"text_keys": ["sample"]}, "line 3 may be a comment or a row"),
        ("sample,on,\n# 1,True,\nB,False,\n", {}, "line 2 may be a comment or a row"),
        ("# state,well\n\nlight,A1\ndark,A2\n", {}, "line 1 or line 3 may be the header"),
        ("# state,delay\ndark,NA\nlight,5\n", {}, "line 2 has the value 'NA'"),
        ("# delay\nnan\n0.5\n", {}, "line 2 has the value 'nan'"),
        ("state\nlight\n#pause\ndark\n", {"text_keys": ["state"]}, "line 3 may be a comment or a row"),
        ('key,on\n"#1",True\n#2,False\n', {"text_keys": ["key"]}, "line 2 may be a comment or a row"),
        ("sample\nA\n# 1\nB\n", {}, "line 3 may be a comment or a row"),
        ("delay,on\n5,True\n# 6,True\n7,False\n", {}, "line 3 may be a comment or a row"),
        ("delay,on\n5,True\n# 6,True,bad shot\n7,False\n", {}, "line 3 may be a comment or a row"),
        ("delay,on\n5,True\n,,# pause\n7,False\n", {}, "line 3 is empty"),
        ("delay,on\n5,1\n# on,delay\n1,7\n", {}, "line 3 has the keys in another order"),
        ("state,well\nlight,A1\nState,Well\ndark,A2\n", {}, "line 3 has the keys in"),
        ("state,well\nlight,A1\nstate,sample\ndark,B\n", {}, "line 3 .* or other keys"),
        ("# state,well\n# Run 5\nlight,A1\ndark,A2\n", {}, "line 1 or line 3 may be the header"),
    ],
)
def test_line_that_may_or_may_not_be_a_row_is_refused(read_file, content, options, message):
    with pytest.raises(InvalidRequestError, match=message):
        read_file(content, **{"first_frame": 0} | options)


@pytest.mark.parametrize(
    ("content", "options", "expected_values"),
    [
        ("key\n5\n# 2 minutes of pause\n7\n", {}, [5, 7]),
        ("key,on\nA,True\n# a note\n#N/A,False\nB,True\n", {}, ["A", None, "B"]),
        ("key\nK\nNa\nNA\n", {}, ["K", "Na", None]),
        ("# key,on\nkey,on\n# ps,flag\n5,True\n7,False\n", {}, [5, 7]),
        ("# Run 5\nkey\nlight\ndark\n", {"text_keys": ["key"]}, ["light", "dark"]),
        (2 * "\ufeffsep=;\nkey;on\nA;True\n", {}, ["A", "A"]),
    ],
)
def test_each_row_keeps_its_frame(read_file, content, options, expected_values):
    metadata = read_file(content, first_frame=0, **options)
    assert metadata.get_values("key", range(len(expected_values) + 1)) == [*expected_values, None]


@pytest.mark.parametrize("keys", [("t,T", "T,t"), ("power_mW,a", "power_MW,a"), ("a b,a-b", "a-b,a b")])
def test_second_header_with_keys_of_another_spelling_is_refused(tmp_path, keys):
    (path := tmp_path / "timing.csv").write_text("frame,{}\n0,5,293\nframe,{}\n1,293,5\n".format(*keys))
    with pytest.raises(InvalidRequestError, match="line 3 has the keys in another order, or other keys"):
        read_csv_chunks(path, CsvOptions())


@pytest.mark.parametrize(
    "text",
    [
        "# delay in picoseconds\n# frame laser_on delay\n0 1 5\n",
        "# one frame each\n# of the run\nframe laser_on delay\n0 1 5\n",
        "# Columns: frame, laser_on, delay\nframe,laser_on,delay\n0,1,5\n",
        "Delay,fixed,ps\nSample,lysozyme,a\nframe,laser_on,delay\n0,1,5\n",
    ],
)
def test_title_may_mention_a_key(tmp_path, text):
    (path := tmp_path / "timing.csv").write_text(text)
    assert [chunk.columns for chunk in read_csv_chunks(path, CsvOptions())] == [{"laser_on": [1], "delay": [5]}]


@pytest.mark.parametrize("mark", ["", "# "])
@pytest.mark.parametrize("comment", ["# frame bool ps", "# first frame dark"])
def test_comment_below_the_header_does_not_replace_it(tmp_path, mark, comment):
    (path := tmp_path / "timing.txt").write_text(f"{mark}frame laser_on delay\n{comment}\n0 1 5\n")
    with pytest.raises(InvalidRequestError, match="line 1 or line 2 may be the header"):
        read_csv_chunks(path, CsvOptions())
